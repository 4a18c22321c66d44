# A recall of a whole site lets a running holder leave with the only shards

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** All 14 batches of a sole storage node were recalled. Three nodes were added, and a firewall blocked their links to the old
node. `remove-node` exited 1 and said "repair that link, and recall nothing". One site then published a new batch, and the operator
withdrew it with `recall --site site-1 --all`. The running node left, and a repeat of `remove-node` said "can be shut down". With the node
erased, a pinned version was unreadable (2 of 2 runs). It stayed readable if the recall named only the new release.

**Cause.** `findLossConsent` takes any recall during the silence that covers an affected batch as consent to the loss of all of them.
[The earlier fix](earlier-recalls-release-a-partitioned-holder.md) left this case.

**Fix.** `isRecalledSince` counts a recall only if it is the first to cover an affected batch, or names its release, as the printed
advice does.

**Cost.** A repeated recall of a whole site or generator no longer ends the wait for a dead holder.

**Tests.** `TestRecallOfAWholeSiteDoesNotReleaseAPartitionedHolder`.
