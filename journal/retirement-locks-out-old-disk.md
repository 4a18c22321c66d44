# `retire-keys` locks out a coordinator whose profile predates the rotation

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** During a rotation, a coordinator was started from an earlier copy of its profile. `alliance status` reported it as
healthy, and `alliance keys` said that every member had moved. Only its own log warned. `retire-keys` succeeded without `--force`,
and the coordinator became unavailable (2 of 2 runs). With its current profile, it stayed healthy.

**Cause.** `GetKeyStatus` reports the confirmation from before the rollback, and `RetireKeys` asks no coordinator which secrets it
holds.

**Fix.** Open. Delivering the secrets again in `retire-keys` was rejected: a thief of the old authority would get a second chance to
intercept them.

**Test.** `TestRetirementWaitsForACoordinatorWhoseDiskPredatesTheRotation` is expected to fail.
