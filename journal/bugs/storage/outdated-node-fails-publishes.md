# A storage node that missed an upgrade failed publishes

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** `site publish` exited with `invalid` whenever its upload went to that node.

**Cause.** The cluster version rises without a silent minority, but a site took any one node's `invalid` as final.

**Fix.** An upload is invalid only once a majority of the nodes has said so, and a node that says so is tried last for a while.
The rule needs no knowledge of what differs between two releases.

**Rejected.** A refusal by the leader covers only the registration. The old node refuses a compressed body before that.

**Cost.** A batch that really is invalid goes to a majority of the nodes. A site of 0.7.0 keeps the old behavior.

**Test.** `TestUploadIsInvalidOnlyIfMostNodesSaySo`.
