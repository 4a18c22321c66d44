# `declare-lost` obeys a revoked operator, and refuses a new one

**Found by** an independent tester of 0.6.0 (a model).

**How it showed.** An operator's key was revoked, or the operator was suspended. 20 s later every coordinator was killed, and all but
one restarted. That operator's `declare-lost` exited with 1, but removed the named coordinator for good, in 3 of 3 runs. An operator
whose join was the last command was refused as "not a member" in 3 of 3. If another command followed the change, 3 of 3 runs were
correct, but one coordinator of five with an old disk brought the bug back. 0.5.0 obeys the revoked key too.

**Cause.** `newDeclareLostRouter` authorizes from the local applied state, and a declaration spreads from any coordinator that
accepts it. That state is written without a sync, so after a kill it can lack the last command until there is a leader.

**Fix.** A replica syncs its state after a command that changes the directory, before it reports that state. A majority thus keeps
every acknowledged revision. A recovering coordinator authorizes from the newest directory of all voters that are not lost
(the new `get-replica-directory`), and refuses while one of them does not answer.

**Cost.** One more sync on each coordinator for a change of the directory. 0.5.0 lacks the call, so while a surviving coordinator
runs it, only that one accepts a declaration, from its own state.

**Open.** A change that was committed but never acknowledged can still be missed. So can any change, if a disk is so old that every
other coordinator in its directory is named in the command. Neither was reproduced.

**Tests.** `TestSuspendedOperatorCannotDeclareACoordinatorLost`, `TestCoordinatorWithAnOldDiskAcceptsTheDeclarationOfANewOperator`,
`TestEveryReplicaSyncsTheStateOfASelectedCommand`. The last covers package `core` alone.
