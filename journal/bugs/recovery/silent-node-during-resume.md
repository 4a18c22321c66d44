# One silent storage node made resume drop suspensions and name every node

**Found by** the independent check of 0.5.0 (a model), area recovery.

**Symptom.** `resume --allow-new-pool-id` reinstated a suspended member, and advised deleting every catalog.

**Cause.** The running nodes could not refresh their directories until the roll forward had ended, and `resume` ended
it after it had asked them.

**Fix.** `resume` first ends the roll forward, and then asks. Without the option it reports only the archives that
failed.

**Cost.** None.

**Test.** `TestSilentStorageNodeHidesNoSuspensionAndIsTheOnlyOneNamed`.
