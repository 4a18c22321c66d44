# A partitioned node refuses a site's new signing key

**Found by** an independent tester (a model).

**Symptom.** A site lost its directory, and joined again after `invite --new-key`. One storage node of five was cut off from the
other nodes meanwhile. 4 of 25 publishes failed with "the signature of the cirrus manifest does not match the registered
signing key (forbidden)". A release ID is always routed to the same node, so a repeat fails too.

**Cause.** The node's directory has no revocation, so it admits the new certificate. `validateManifest` then checks the
signature against the old signing key, and refuses without a refresh. The fix in
[reinstated-member-refused](../operations/reinstated-member-refused.md) covers only `checkMember`.

**Fix.** The signature is part of `checkMember`'s check, for manifests and for scores. After a mismatch the node refreshes its
directory, and answers `unavailable` if that fails, so the site tries another node.

**Cost.** A wrong signature causes a refresh. While there is no leader, its sender waits for its timeout.

**Test.** `TestNodeThatMissedANewSigningKeyGivesNoFinalRefusal`.
