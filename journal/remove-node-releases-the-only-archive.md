# `remove-node` succeeds while the removed node has the only archive

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A sole storage node had archived 400 releases and a lowered cap since the last backup. Its replacement downloaded from the
coordinators at 0.5 Mbit/s per connection. `remove-node` said "can be shut down" while the replacement was still copying its first
snapshot. The old node was erased, and the coordinators then lost their disks. The restore needed a new pool ID, the pool fell from
version 407 to 8, and the cap rose again (2 of 2 runs). A run with 1,200 releases at 2 Mbit/s did the same.

Nothing was lost if the operator waited for `alliance status`, as the guide's example does, or in one run that replaced three nodes.

**Cause.** The drain covers only shards. `waitForArchive` ignores a node that has never polled with an archive, so the removed node
alone ends [the wait after the drain](end-of-drain-not-archived.md). For the same reason,
`TestRestoreFromABackupAsksTheStorageNodesOfTheProfile` fails in 4 of 24 runs without its `waitForReplacementArchive`.

**Fix.** None yet.

**Test.** `TestRemoveNodeWaitsUntilARemainingNodeHasAnArchive` is expected to fail.
