# Replacing a node of a full cluster stalls while every node runs

**Found by** an independent tester (a model), in the fix of `growth-inflates-shards.md`. No release had the bug.

**Symptom.** Five of six nodes had 240 MiB free. The other had 40, and lacked the newest files. After a seventh node was added,
`remove-node` of an old one did not return.

**Cause.** From seven nodes to six, a file with k = 3 needs a shard on all six, so it cannot be moved. `PlanRewrite` refuses
k = 2, because full nodes would get larger shards, however few files need that.

**Still open.** A rewrite with a smaller k could use a bounded part of the reserve.

**Test.** `TestReplacementInAFullClusterFinishesWhileOneNodeHasNoReserve` is expected to fail.
