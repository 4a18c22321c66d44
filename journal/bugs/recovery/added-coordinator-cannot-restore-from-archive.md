# An added coordinator with an empty disk finds no archive

**Found by** an independent tester (a model).

**Symptom.** Every coordinator had been replaced, and all of their data was lost. All founding storage nodes ran, but
`restore --force-quorum` said "no storage node supplied one []". A backup or a founder's profile is then the only way to the archives.

**Cause.** `RestoreLedger` takes the storage nodes from the genesis, which only a founding coordinator's profile has.

**Fix.** Every new profile has `storage-nodes.json`, and a coordinator updates it from its confirmed ledger, with the
draining nodes. An empty coordinator asks those nodes, and no founding node that the list omits, because that one was
removed. The list only selects the first archive. The ledger in it decides which nodes the restore waits for, as before.

**Cost.** The file has no names, so the audit trail names the archive of an added node by its address. A profile that
0.6.0 has neither written nor run has no list, and an old copy of a profile has an old one.

**Tests.** `TestAddedCoordinatorRestoresFromAnArchive`, `TestEmptyCoordinatorRestoresFromTheArchiveOfADrainingNode` and
`TestEmptyCoordinatorIgnoresTheArchiveOfARemovedFoundingNode`.
