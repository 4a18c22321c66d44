# A repeated restore readmits the revoked key of a member that joins again

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** During a restore, an operator was invited, joined, and had its key revoked by `invite --new-key`. A repeated
restore lost that member. Once it had joined again before `resume`, the revoked key was served too, and invited another
operator, who stayed active after `resume`. With `suspend` in place of `--new-key`, the earlier key was valid after `resume`
and `suspend --lift`. With `resume` before the second invitation, both keys were refused.

**Cause.** `listMissingDecisions` recorded a lost join only if the newer archive held the member's invitation. The others
were recorded by `resume`. Until then `Join` pinned no key, so every earlier certificate of the name was valid.

**Fix.** From cluster version 4, the repeated restore records the lost join of every suspended, revoked or already lost
member that the archive lacks, before it serves a member. The next `Join` of that name admits only its own key.

**Cost.** None in format or protocol. As before, `resume` may repeat the suspension or revocation for the member that has
joined again, and names it.

**Tests.** `TestRejoinInARepeatedRestoreReadmitsNoRevokedKey` and `TestThirdRestoreAdmitsOnlyTheNewKeyOfALostSuspendedMember`.
