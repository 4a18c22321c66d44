# A disk that was once full leaves a storage node without its saved directory

**Found by** an independent tester of 0.6.0 (a model).

**How it showed.** The three storage disks had no free byte for 5 s, during one `alliance suspend`. Space returned, publishing worked,
and `alliance status` exited with 0. All nodes but one coordinator restarted 30 s later, so there was no leader. Every storage node
refused the reader, and the pull of a pinned version failed, in 2 of 2 runs. If the suspension followed the return of the space, the
pull succeeded in 2 of 2. With one full disk, only that node refused.

**Cause.** After a failed write, `saveSnapshot` deletes the outdated file. `saveChanges` counts that snapshot as saved, and so writes
nothing until the next revision. A node that starts without the file asks nobody for a copy, because `copyFromNodes` takes the
addresses from the directory, and not from the profile.

**Fix.** A failed save is repeated every second. A node without the file still waits for a leader: another node's copy may predate the
suspension that it failed to save.

**Test.** `TestFailedSaveOfTheDirectoryIsRetried`.
