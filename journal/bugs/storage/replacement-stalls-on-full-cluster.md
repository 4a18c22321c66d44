# Replacing a node of a full cluster stalls while every node runs

**Found by** an independent tester (a model), in the fix of `growth-inflates-shards.md`. No release had the bug.

**Symptom.** Five of six nodes had 240 MiB free. The other had 40, and lacked the newest files. After a seventh node was added,
`remove-node` of an old one did not return.

**Cause.** From seven nodes to six, a file with k = 3 needs a shard on all six, so it cannot be moved. `PlanRewrite` refuses
k = 2, because full nodes would get larger shards, however few files need that.

**Fix.** As a last resort, full nodes take the larger shards of a file whose k is at most the normal one, while
64 MiB + 32 MiB × old k ÷ new k stay free. Writes in progress can go further, but collecting the old shards then leaves over
64 MiB, so the file can regain its k after the migration. This also lets a removal proceed while one node is down. A migration
that lowers the normal k still writes no larger shard than that, because it rewrites every file.

**Rejected.** Allowing only one data shard fewer: with two nodes under 64 MiB, the replacement still stalled. A limit that is
32 MiB lower: the catalog's size varies by about 10 MiB, and five nodes were at 59 to 63 MiB while the removal waited.

**Cost.** Such files are rewritten twice. With one of seven nodes down, and 180 MiB of shards and 170 MiB free on each, a
removal stopped at 102 to 110 MiB free in two runs. It ended a second after the node's return, and the space was back within
80 s. Nodes that fell under 64 MiB meanwhile lacked up to 71 shards of 287 files, which a full node does not repair. Each file
still survives any minority.

**Still open.** If the larger shards do not fit, the removal waits for the node or for space. Five nodes survive the three
faults of a membership of seven only with k = 2. `TestRemovalWithoutSpaceForLargerShardsProceedsWithOneNodeDown` is expected to fail.

**Tests.** `TestReplacementInAFullClusterFinishesWhileOneNodeHasNoReserve`,
`TestReplacementInAFullClusterFinishesWhileTwoNodesHaveNoReserve`, `TestRemovalFromAFullClusterProceedsWithOneNodeDown`,
`TestLargerShardsLeavePartOfTheReserve`.
