# `declare-lost` obeys a revoked operator, and refuses a new one

**Found by** an independent tester of 0.6.0 (a model).

**How it showed.** An operator's key was revoked, or the operator was suspended. 20 s later every coordinator was killed, and all but
one restarted. That operator's `declare-lost` exited with 1, but removed the named coordinator for good, in 3 of 3 runs. An operator
whose join was the last command was refused as "not a member" in 3 of 3. If another command followed the change, 3 of 3 runs were
correct, but one coordinator of five with an old disk brought the bug back. 0.5.0 obeys the revoked key too.

**Cause.** `newDeclareLostRouter` authorizes from the local applied state, and a declaration spreads from any coordinator that
accepts it. That state is written without a sync, so after a kill it can lack the last command until there is a leader.

**Fix.** Open.

**Test.** `TestSuspendedOperatorCannotDeclareACoordinatorLost` is expected to fail. In it, one coordinator of five is stopped during
the suspension. No test covers the refusal of a new operator.
