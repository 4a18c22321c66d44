# `declare-lost` obeys a revoked operator, and refuses a new one

**Found by** an independent tester of 0.6.0 (a model).

**How it showed.** An operator's key was revoked, or the operator was suspended. 20 s later every coordinator was killed, and all but
one restarted. That operator's `declare-lost` exited with 1, but removed the named coordinator for good, in 3 of 3 runs. An operator
whose join was the last command was refused as "not a member" in 3 of 3. If another command followed the change, 3 of 3 runs were
correct, but one coordinator of five with an old disk brought the bug back. 0.5.0 obeys the revoked key too.

**Cause.** `newDeclareLostRouter` authorizes from the local applied state, and a declaration spreads from any coordinator that
accepts it. That state is written without a sync, so after a kill it can lack the last command until there is a leader.

**Fix.** A replica syncs its state after each command that changes the directory. That costs one more sync for such a command.

**Still open.** A coordinator that had not applied the revocation still obeys the revoked key.

**Tests.** `TestEveryReplicaSyncsTheStateOfASelectedCommand` and `TestKilledCoordinatorKeepsAnAppliedSuspension`.
`TestSuspendedOperatorCannotDeclareACoordinatorLost` is expected to fail.
In it, one coordinator of five is stopped during the suspension.

**Tried and undone.** A recovering coordinator authorized from the
newest directory of the survivors. A new tester then found that `declare-lost` never succeeded over a link of 2 Mbit/s, with 0.35 s of
latency, or beside a survivor of 0.5.0 with an empty disk. A refused recovery is worse than this bug, which removes only a silent coordinator.
