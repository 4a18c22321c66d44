# A coordinator that is added during `rotate-keys` lacks the new keys

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `rotate-keys` and `add-node --role coordinator` started within 30 ms of each other, and both succeeded (4 of 8 attempts left
the new profile without the new keys). That coordinator became a voter. `alliance status` called it healthy, and `alliance keys` said that it
moves "when its profile is next used". The guide's `retire-keys --wait 5s --force` then locked it out. If it was one of two
coordinators, the exchange stopped. In sequence, the same commands left every node healthy. Release 0.5.0 has the bug too.

**Cause.** `addNode` checks the profile's generation against the directory that it fetched before it wrote the profile. `addCoordinator`
does not know that generation. The ledger refuses only the other order, in which the addition commits first.

**Fix.** After `add-coordinator`, `addNode` fetches the directory again and repeats `checkProfileGeneration`. If that fails, the
command exits 1, and a repeat with a new `--output` writes a profile with the new keys.

**Cost.** One more read of the directory for each added coordinator.

**Test.** `TestCoordinatorAddedDuringARotationHasTheNewKeys`.
