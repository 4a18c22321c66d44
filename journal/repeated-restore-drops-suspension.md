# A repeated restore drops an acknowledged suspension

**Found by** an independent tester (a model), in the fix of `repeated-restore-invented-decisions.md`. No release had the bug.

**Symptom.** A member was suspended in the backup, and reinstated in an archive that returned late. The operator suspended it
during the first restore. After the second it was served, and `resume` said that suspensions need no repeat.

**Cause.** `SetSuspension` changes nothing for a suspended member, so `DescribeSupersededRestore` takes the suspension for an
inherited one.

**Still open.** A restore could record each suspension that it acknowledges, or `resume` could name the reinstated members.

**Test.** `TestRepeatedRestoreKeepsASuspensionThatTheBackupAlsoHad` is expected to fail.
