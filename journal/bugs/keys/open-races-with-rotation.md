# A reader fails to start while another with its profile follows a retirement

**Found by** an independent tester (a model).

**Symptom.** A profile had missed a rotation, its retirement and a new version. Two `pool versions` shared it, and one's open of
`*.state.json` was delayed by 2 s, as on a slow disk. That one exited with "checkpoint is not signed by pool ... with a key that is
still trusted". It showed in 3 of 3 runs, and in 0.5.0, but not without the second process. Without the delay, 0 of 1,200 readers failed.

**Cause.** `Open` reads the key history, and then the state. In between, another process can save a longer history and a checkpoint that
only the new key signs. `loadState` does not read the history again. The profile stays valid, so the next start succeeds.

**Fix.** The state file [holds the key history of its checkpoint](unsaved-key-history-locks-profile.md), so one read returns both.
The race remains if the other process runs release 0.5.0.

**Test.** `TestProfileOpensWhileAnotherProcessFollowsARotation`.
