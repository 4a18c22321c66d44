# A slow or starved fit kept a withdrawn view closed

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** With the fitting node at 5% of its CPU time, `pool pull` waited 42 to 49 s after a recall. On an overloaded machine,
one refit took over five minutes.

**Cause.** The next node had no votes, so it hedged only after twice the usual wait, which the long first fit had set. Every fit ran at
niceness 10.

**Fix.** The next node [has the votes](../../vote-replication.md), and hedges after 5 s. The same pull took 5.7 to 5.8 s in three runs. A fit that
ends a withdrawal has the node's priority. New generators are hedged too, after twice their usual wait.

It costs a second combination whenever the first takes over 5 s. A fit for a new publisher of a served view keeps the low priority, although
readers of the latest view wait for it: such fits run continuously while sites join.

**Tests.** `TestNodeWithTheVotesHedgesEarlyAndNewGeneratorsAreHedgedToo`, `TestVoteHoldersFollowTheModelAndRestoreEachOther` and
`TestFitOfNormalPriorityKeepsThatOfTheNode`.
