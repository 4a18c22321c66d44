# An added coordinator with an empty disk finds no archive

**Found by** an independent tester (a model). Not fixed.

**Symptom.** Every coordinator had been replaced, and all of their data was lost. All founding storage nodes ran, but
`restore --force-quorum` said "no storage node supplied one []". A backup or a founder's profile is then the only way to the archives.

**Cause.** `RestoreLedger` takes the storage nodes from the genesis, which only a founding coordinator's profile has.

**Possible fix.** Save the storage nodes in each coordinator's profile directory, or accept one's address as a flag.

**Test.** `TestAddedCoordinatorRestoresFromAnArchive`.
