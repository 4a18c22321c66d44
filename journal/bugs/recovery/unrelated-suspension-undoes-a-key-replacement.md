# An unrelated suspension undoes the last operator's key replacement

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A restore lacked the only archive with an operator's suspension. That operator sent no further request. A third
operator, who joined during the restore, replaced the founding operator's key for the second time. The archive then returned.
The repeated restore refused the founder's new key, and admitted the revoked one. Only the revoked key could run `resume`, and
so see its warning (2 of 2 runs). If the backup had the suspension, only the new key was valid.

The same steps passed before [replacements were skipped after a suspension](repeated-restore-admits-a-suspended-operators-key.md).

**Cause.** `RepeatRestrictions` repeated no key replacement if the archive suspended any operator who could act during the first
restore. The ledger did not record who issued a replacement.

**Fix.** One invariant replaces the special cases: a repeated restore assigns an operator a new key only if a chain of invitations
leads to it from a key or an open invitation that the newer archive admits. During a restore, the ledger records each invitation,
key replacement, join and reinstatement of an operator, with its sender's name and key. `replayAccessChanges` replays these against
the archive. The issuer of the replacement alone would not suffice, because a revoked key can invite another operator first.
Suspensions and revocations are still repeated whoever issued them, since they admit no key.

**Cost.** One stored record for each such command, from cluster version 4. An operator that joined during the restore at a lower
version has no record, so its replacement is undone, and `resume` names the last operator.

**Tests.** `TestSuspensionOfAnIdleOperatorUndoesNoKeyReplacement` and
`TestRepeatedRestoreRepeatsOnlyKeyReplacementsThatTheArchiveAuthorizes`.
