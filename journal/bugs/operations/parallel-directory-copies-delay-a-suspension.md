# Parallel copies of the directory delay a suspension

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Among 5 coordinators and 15 storage nodes, one storage node received at 2 Mbit/s, which carries the directory of
1.1 MB in 5 s. It served a suspended reader for 44 and 46 s. Each suspension made it download about 20 MB, which filled its link for
over 80 s.

With 5 storage nodes and 570 kB, 22 suspensions took 8.1 s on average and at most 17 s. Before
[slow copies continued](large-directory-over-a-slow-link.md), they took 6.6 s and at most 11 s, but up to 90 s or more with 15 storage nodes.

**Cause.** `copyFromNodes` downloads the whole directory from every node at once. The copies share the link with the leader's
answer, and continue after that revision is installed.

**Fix.** The tracker still asks every node at once, so a silent node delays nothing. After a second, it estimates each copy's
remaining time from its recent rate, and cancels all but the fastest. It skips the canceled nodes until that copy ends, the known
revision changes or 10 s pass. It keeps asking the other nodes. For each known revision, only one copy from a node may cancel
others, so repeated outdated or forged answers cannot starve them. The protocol is unchanged.

**Result.** With 15 storage nodes, a suspension took 11 to 14 s and about 3.4 MB.

**Cost.** A node whose copy needs over a second can be canceled for one that lacks the suspension or then slows down. Its copy
then starts again, about 10 s later at most, and is canceled again if the other would still finish first.

**Limits.** The leader's answer and one copy still share the link, and both run to their end.

**Tests.** `TestTrackerDoesNotCopyASlowDirectoryFromEveryNode`, `TestNodeWithAUselessResponseCancelsOtherTransfersOnce`,
`TestTransferThatSlowsDownIsReplaced` and `TestTransferOfAnEarlierRevisionDelaysNoOther`.
