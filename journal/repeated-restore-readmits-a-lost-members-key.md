# A repeated restore readmits the revoked key of a member that joins again

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** During a restore, an operator was invited, joined, and had its key revoked by `invite --new-key`. A repeated
restore lost that member. Once it had joined again before `resume`, the revoked key was served too, and invited another
operator, who stayed active after `resume`. With `suspend` in place of `--new-key`, the earlier key was valid after `resume`
and `suspend --lift`. With `resume` before the second invitation, both keys were refused.

**Cause.** `listMissingDecisions` records a lost join only if the newer archive holds the member's invitation. The others
are recorded by `resume`. Until then `Join` pins no key, so every earlier certificate of the name is valid.

**Fix.** Open.

**Test.** `TestRejoinInARepeatedRestoreReadmitsNoRevokedKey` is expected to fail.
