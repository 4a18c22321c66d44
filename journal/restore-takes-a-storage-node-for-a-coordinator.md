# A restore mistakes a storage node for a running coordinator

**Found by** an independent tester (a model). Not fixed. Release 0.5.0 passes.

**Symptom.** A storage node reused the address of a removed coordinator. With every coordinator stopped, `restore` on an old copy of
a profile refused with "the coordinator at ADDRESS is running".

**Cause.** `refuseRunningCoordinators` falls back to `GetServerKeyDigest`, which a storage node answers too. It does not check the role.

**Test.** `TestRestoreIgnoresAStorageNodeAtAFormerCoordinatorAddress` is expected to fail.
