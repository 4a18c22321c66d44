# A resume without the archives loses suspensions

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An operator was suspended after a backup. The backup was restored while every storage node was stopped, and resumed
with `--allow-new-pool-id`. After the nodes returned, the leader accepted that operator (3 of 3 runs), and a lowered cap was lost
too. `resume` named the archives that it skipped, but no consequence except the new pool ID.

**Cause.** Only the skipped archives and the nodes' saved directories hold the suspension. The coordinator asks for lost decisions
only before `resume`, and only the nodes that answer.

**Partial fix.** If the skipped archives may alone hold an acknowledged command, `resume` prints that suspensions, revocations,
recalls and caps may be lost, and that invitations may be open again. The ledger stores that line, so any leader prints it.

**Still open.** The decisions are not repeated when the nodes return. No fix was attempted: after `resume`, one storage node's
unsigned answer could then suspend any member at any time, including the last operator, and `RecoverRevocation` applies only
during a restore.

**Workaround.** Start a majority of the storage nodes before `resume`. Otherwise, repeat the operator commands since the backup.

**Tests.** `TestResumeReportsThatWaivedArchivesMayHoldSuspensions` fails without the partial fix.
`TestSuspensionInAWaivedArchiveAppliesOnceItsNodeReturns` is expected to fail.
