# A restore undoes an acknowledged `declare-lost`

**Found by** an independent tester of 0.6.0 (a model).

**How it showed.** Every node stopped, and two of three coordinators and storage nodes restarted. `declare-lost` exited with 0, and
every coordinator then lost its disk at once. After the restore, the lost coordinator was a member again in 3 of 3 runs. If the disks
were lost 4 s later, the removal survived in 3 of 3.

**Cause.** The command returns once `get-coordinators` omits the name. Unlike [`remove-node`](coordinator-removal-not-archived.md), that
call waits neither for the archives nor for the confirmation of the history. While the lost host's storage node is silent, the
confirmation takes 1 s, and no archive grows before it.

**Fix.** The command ends by repeating the removal with `remove-coordinator`, which waits for both. `get-coordinators` must not wait,
because a restore uses it to detect a running leader within 2 s.

**Failed attempt.** The `declare-lost` handler waited for the archives. The test still failed, probably because a follower answers at once.

**Cost.** `declare-lost` fails while most storage nodes are down, and says that the coordinator is removed.

**Tests.** `TestDeclareLostWaitsForTheArchives`, `TestRepeatOfDeclareLostWaitsForAPausedArchive`.
