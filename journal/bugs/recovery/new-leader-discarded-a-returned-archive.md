# A new leader of a restore replaced the newer archive of a returned node

**Found by** an independent tester (a model).

**Symptom.** A removed storage node returned before `resume`, after a change of leader. Commands that only it had
archived were lost, and `resume` reported nothing.

**Cause.** Only the restored coordinator compared a polling archive with the restore's base.

**Fix.** Every other leader uses the copy of the base in the ledger. The ledger now also records a waiver, so that a
waived archive does not demand another restore. That copy lacks the checksums of earlier entries, so it recognizes a
shorter fork only by its term.

**Test.** `TestNewLeaderOfARestoreKeepsAnArchiveThatReturnedBeforeResume`,
`TestWaivedArchiveThatReturnsBeforeResumeIsReplaced`.
