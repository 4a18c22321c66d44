# Root's restore onto a group-writable volume locks the coordinator out

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The coordinator's user owned the profile directory. `data` was an empty volume of root, with mode 2770 and a supplementary
group of that user. After root's `alliance restore --backup`, root owned `data/LOCK` and `data/replica`, and the coordinator exited
with "permission denied" (2 of 2 runs). It started if its own user ran the restore, and with a build from before the fix below.

**Cause.** A regression of [the fix for the data directory's group](root-restore-replaces-the-data-group.md). Root now keeps `data`,
so `InheritTreeOwner` has no other owner to give the new files under it.

**Fix.** Such an entry gets its directory's user, and keeps its group.

**Test.** `TestLedgerThatRootRestoresOntoAGroupVolumeBelongsToTheOwnerOfTheProfile`. It needs root.
