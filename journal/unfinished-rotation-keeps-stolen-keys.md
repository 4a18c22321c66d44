# The theft procedure keeps the keys of an unfinished rotation

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `rotate-keys` had run, and `retire-keys` was refused because of idle members. The operator then replaced a
coordinator, and ran `rotate-keys` and `retire-keys --force`, as after a theft. Both exited with 0. The removed coordinator's
profile still held the current authority and pool key, and a storage node answered its `get-archive-position` (2 of 2 runs). If
the first rotation was finished before, the node refused it.

**Cause.** During a rotation, `RotateKeys` only delivers the existing secrets again. Its output, its help and the guide do not say
so.

**Fix.** None yet.

**Test.** `TestRotationAfterARemovalReplacesTheKeysOfAnUnfinishedRotation` is expected to fail.
