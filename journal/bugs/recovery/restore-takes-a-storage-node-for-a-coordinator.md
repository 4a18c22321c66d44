# A restore mistakes a storage node for a running coordinator

**Found by** an independent tester (a model). Release 0.5.0 passes.

**Symptom.** A storage node reused the address of a removed coordinator. With every coordinator stopped, `restore` on an old copy of
a profile refused with "the coordinator at ADDRESS is running".

**Cause.** `refuseRunningCoordinators` fell back to `GetServerKeyDigest`, which a storage node answers too. It did not check the role.

**Fix.** The fallback is `ProbeServer`, which reads the role from the server's certificate. The restore does not require that it can
verify the certificate, because an old profile may lack the authority. So a coordinator of another alliance at that address still
blocks it.

**Test.** `TestRestoreIgnoresAStorageNodeAtAFormerCoordinatorAddress`.
