# A late report of a membership counts a node that lost its archive

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `storage-4` replaced `storage-1` while that and `storage-2` were down. `storage-3` then lost its disk. An old coordinator
was restored beside the first three nodes, and `storage-4` started after the replay, 10 s before `resume`. That succeeded under the
same pool ID, and lost an accepted release, a version, a suspension and a join (2 of 2 runs). If `storage-3` was dead and removed
instead, `resume` refused, but a suspended operator could run it with `--allow-new-pool-id` (2 of 2). If `storage-4` ran throughout,
the restore kept everything. Both failures precede [the fix for late reports](late-membership-leaves-a-restore-serving.md).

**Cause.** `listMissingNewerNodes` needs the nodes whose archives the restore compared. `compareMemberships` also passed those with an
empty disk, and `checkLateMemberships` every listed node. `findProblems` excludes both.

**Fix.** The roll forward stores the names of the nodes whose archives it compared in `RestoreOutcome`, so that every later leader has
them. Both checks count only those. Asking the nodes again would not do, because an empty one copies the restored ledger at once.

A repeated restore cleared those names, and then counted that copy. `BeginRestore` now keeps them in the baseline until an archive
of the lost history replaces the state. The nodes of each earlier comparison must also be at least half of a newer membership.
The comparisons are not intersected, because two disks that are emptied in turn would then cost the pool ID.

A newer archive that replaced the state dropped the comparisons, and the copy counted toward that archive's membership. If only the
emptied node and a dead one held a command, `remove-node` for the dead one let `resume` lose it under the same pool ID.
`SupersededRestore` now keeps the first stored comparison of each replaced restore. `findProblems` identifies a copy by its epoch, which
is later than that of the replayed archive, and treats it as an empty disk unless its node is in such a comparison.

**Cost.** Three optional fields, written outside the log. A restore with an empty disk starts one more epoch to store the first.
A node that an earlier restore did not compare counts toward a newer membership only if it returns with a newer archive.
A comparison of exactly the restored memberships is not stored. The copy of a node that only the next restore missed therefore does
not count toward a newer archive's membership either.

**Restores of earlier releases.** 0.5.0 stores no comparison, so a restore that it replayed counted the emptied node. With the real
programs, the coordinator did not even learn of `storage-4`: 0.5.0 signs no directory, and an unsigned one was ignored. The same loss
therefore showed if 0.6.0 replayed a history of 0.5.0, even while `storage-4` ran throughout.

In a restore that began below cluster version 4, or repeats one of 0.5.0, `recordUncomparedNode` now asks each unlisted node that
calls. If it has an archive, and its directory lists it as a target node in the restored storage epoch or a later one, `resume` names it
and needs a new pool ID. Its archive is not replayed, because nothing proves that the node is not a removed, stolen one. Such a node
can now cost the pool ID in these restores, until it is cut off and the coordinators restart. No stored format or ledger rule changed.

Counting no node toward a newer membership was rejected. It would need a signed directory, and 0.5.0 stores no restored revision,
so every older membership in a profile would seem newer and cost the pool ID of an ordinary upgrade.

**Limits.** The later node must run this release and call the leader before `resume`. The record is in memory, so it is lost if the
leader changes after that node was stopped or added again. A node is missed if the restore has changed the storage nodes more often
than the lost history. A replay by 0.5.0 beside a majority of empty disks leaves no trace.

**Tests.** `TestEmptyDiskDoesNotCountTowardALateMembership`, `TestRemovedNodeDoesNotCountTowardALateMembership`,
`TestRepeatedRestoreDoesNotCountTheArchiveThatAnEmptyDiskCopied`, `TestRepeatedRestoreDoesNotCountTheArchiveThatAnAddedNodeCopied`,
`TestRepeatedRestoreWithAnEmptyDiskKeepsThePoolID`, `TestCopiedArchiveDoesNotCountTowardTheMembershipOfANewerArchive` and
`TestCopiedArchiveKeepsThePoolIDOnceAMajorityAnswers`. For earlier releases:
`TestRestoreThatRelease050ReplayedDoesNotCountAnEmptyDisk`, `TestUnsignedDirectoryOfALaterNodeCostsThePoolIDBelowClusterVersion4`,
`TestUpgradeDuringARestoreKeepsThePoolID` and `TestUnsignedDirectoryCannotChangeThePoolIDFromClusterVersion4`.
The tests of the first limit are expected to fail: `TestRestoreDetectsALaterNodeThatDoesNotCallBeforeResume` and
`TestRestoreDetectsALaterNodeOfRelease050`.
