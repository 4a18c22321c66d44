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

**Limits.** A restore that an earlier release replayed counts every node of the restored memberships.

**Tests.** `TestEmptyDiskDoesNotCountTowardALateMembership`, `TestRemovedNodeDoesNotCountTowardALateMembership`,
`TestRepeatedRestoreDoesNotCountTheArchiveThatAnEmptyDiskCopied`, `TestRepeatedRestoreDoesNotCountTheArchiveThatAnAddedNodeCopied`,
`TestRepeatedRestoreWithAnEmptyDiskKeepsThePoolID`, `TestCopiedArchiveDoesNotCountTowardTheMembershipOfANewerArchive` and
`TestCopiedArchiveKeepsThePoolIDOnceAMajorityAnswers`. The test of the limit is expected to fail:
`TestRestoreThatRelease050ReplayedDoesNotCountAnEmptyDisk`.
