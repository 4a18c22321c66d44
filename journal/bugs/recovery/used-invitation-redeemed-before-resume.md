# A used invitation admits another key before `resume`

**Found by** a developer (a model), and reproduced by an independent tester of 0.6.0 (a model).

**Symptom.** An operator's invitation was open in the backup, and was redeemed afterwards. After a restore without archives, a copy
of it was redeemed with another key before `resume`. That key was still valid after `resume`, which did not name the member
(2 of 2 runs). After `resume`, the second redemption was refused. This is no regression, but a limit of
[the fix of a join before `resume`](join-before-resume-readmits-a-lost-join.md).

**Cause.** A lost join had only a name. `findLostDecisions` dropped it, and `NeedsRecovery` skipped it, once that name was a member again.

**Fix.** From cluster version 4, the directory has each member's `joined_key_digests`, derived from the stored invitations. A storage node
reports them with the lost join, even if it missed the restored directory. The baseline records the key that redeems a restored
invitation. If the lost join lacks that key, `resume` revokes the member's keys and names it. This follows the other lost
decisions, and exempts the last active operator.

Two designs were rejected. To revoke by name excludes a member that repeats an interrupted join with its own key. To store the digests
in the member's record changes the audit trail.

**Cost.** About 53 bytes of CBOR for each member in the directory, and two more reads to build its entry. The holder of the first key
needs `invite --new-key` too.

**Limits.** The second key is valid until `resume`, and its commands stay. Both keys of the last active operator stay valid.
If either join was seen only below cluster version 4, no key is known to compare; run `invite --new-key`. From the code, and not
reproduced: an `invite --renew` that is open in the backup can also be redeemed again, which `resume` does not detect.

**Tests.** `TestResumeRevokesASecondRedemptionWithAnotherKey`, `TestResumeKeepsASecondRedemptionWithTheSameKey`,
`TestLostJoinIsComparedWithTheKeyOfASecondRedemption` and `TestNodeReportsALostJoinWhoseNameJoinedWithAnotherKey`.
`TestSecondRedemptionBeforeResumeDoesNotHideALostJoin` has a lost join without keys, and is expected to fail.
