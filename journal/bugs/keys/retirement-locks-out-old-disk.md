# `retire-keys` locks out a coordinator whose profile predates the rotation

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** During a rotation, a coordinator was started from an earlier copy of its profile. `alliance status` reported it as
healthy, and `alliance keys` said that every member had moved. Only its own log warned. `retire-keys` succeeded without `--force`,
and the coordinator became unavailable (2 of 2 runs). With its current profile, it stayed healthy.

**Cause.** `GetKeyStatus` reports the confirmation from before the rollback, and `RetireKeys` asks no coordinator which secrets it
holds.

**Fix.** `get-secrets-generation` returns the newest generation whose secrets a coordinator holds. Without `--force`, `RetireKeys` asks
each coordinator, and refuses with the name and the remedy if one reports an older generation.

**Rejected.** Delivering the secrets again in `retire-keys` gives a thief of the old authority a second chance to intercept them.
The TLS certificate does not tell the generation, because every node serves its previous certificate until the retirement.
A field for operators in the response of the anonymous `exchange-key-history` was tried, and the retirement still succeeded.

**Cost.** One new endpoint, and one call to each coordinator, with a timeout of 3 s each.

**Limit.** A coordinator that is unreachable, or older than 0.6.0, does not block the retirement. `alliance keys` still lists the
ledger's confirmations.

**Test.** `TestRetirementWaitsForACoordinatorWhoseDiskPredatesTheRotation`.
