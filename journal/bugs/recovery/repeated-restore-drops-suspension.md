# A repeated restore dropped an acknowledged suspension

**Found by** an independent tester (a model), in the fix of `repeated-restore-invented-decisions.md`. No release had the bug.

**Symptom.** A member was suspended in the backup, and reinstated in an archive that returned late. The operator suspended it
during the first restore. After the second it was served, and `resume` said that suspensions need no repeat.

**Cause.** The second restore derived the first one's decisions from the differences in its state, so it missed every request
that had changed nothing there. That also held for changes of the storage nodes. No `set-cap` was kept at all.

**Fix.** During a restore, these three commands leave a record even if they change nothing. The state that replaces it repeats
them, and reports a cap or a change of nodes that it refuses. A `set-cap` is not repeated on a state that already has it, and
[raises no limit](repeated-restore-drops-cap.md) of one that may have been restored after it. A restore refuses every recall and revocation, repeats included, so those need no record.

**Cost.** One small record for each `set-cap` during a restore, which is never deleted.

**Limits.** The records need cluster version 4. If the first restore began below it, `resume` asks for a repeat of every command.
It always does for the others, such as `suspend --lift`, `invite` and `set-table`.

**Tests.** `TestRepeatedRestoreKeepsASuspensionThatTheBackupAlsoHad`, `TestRepeatedRestoreKeepsTheLimitsThatWereSetDuringTheFirst`,
`TestRepeatedRestoreKeepsTheRemovalOfANodeThatTheBackupLacked`, and `internal/coordinator/ledger/restore_decisions_test.go`.
