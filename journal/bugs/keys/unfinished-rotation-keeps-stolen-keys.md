# The theft procedure keeps the keys of an unfinished rotation

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `rotate-keys` had run, and `retire-keys` was refused because of idle members. The operator then replaced a
coordinator, and ran `rotate-keys` and `retire-keys --force`, as after a theft. Both exited with 0. The removed coordinator's
profile still held the current authority and pool key, and a storage node answered its `get-archive-position` (2 of 2 runs). If
the first rotation was finished before, the node refused it.

**Cause.** During a rotation, `RotateKeys` only delivers the existing secrets again, and the leader accepted that as a repeat.

**Fix.** The leader refuses the repeat, and names the steps, unless the audit trail shows no change of the coordinators and no
finished storage migration since the introduction (`CheckNodesSinceIntroduction`). Release 0.5.0 records the same events, and
no ledger rule changes. The secrets are still delivered first, so a repeat still repairs a rebuilt coordinator.

**Cost.** A repeat is also refused after a node was only added, and if the introduction's event is sealed or was recovered after a
restore. It reads the unsealed events since the introduction. A leader of 0.5.0 does not refuse.

**Test.** `TestRotationAfterARemovalReplacesTheKeysOfAnUnfinishedRotation` and `TestRepeatedRotationIsRefusedAfterAStorageNodeLeft`.
