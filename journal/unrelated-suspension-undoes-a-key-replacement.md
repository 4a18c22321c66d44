# An unrelated suspension undoes the last operator's key replacement

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A restore lacked the only archive with an operator's suspension. That operator sent no further request. A third
operator, who joined during the restore, replaced the founding operator's key for the second time. The archive then returned.
The repeated restore refused the founder's new key, and admitted the revoked one. Only the revoked key could run `resume`, and
so see its warning (2 of 2 runs). If the backup had the suspension, only the new key was valid.

The same steps passed before [replacements were skipped after a suspension](repeated-restore-admits-a-suspended-operators-key.md).

**Cause.** `RepeatRestrictions` repeats no key replacement if the archive suspends any operator who could act during the first
restore. The ledger does not record who issued a replacement.

**Fix.** Open.

**Test.** `TestSuspensionOfAnIdleOperatorUndoesNoKeyReplacement` is expected to fail.
