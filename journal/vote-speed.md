# The first fit of a large pool

**Problem.** The consensus fit of 1,000 sites took about 200 s on one node's 7 cores, and a client waits 300 ([the time table](time-table.md)).
A node that takes over a table has the same work.

**Where the time goes.** A vote on 20,000 lab rows took 1.25 CPU s with AVX2: 69% for the chain, 23% for the label model and 5% for the cluster search.
A thousand of them explain 180 s. Loading and combining 1,000 cached votes took 14 s on three cores.

| Option | Result |
|---|---|
| Matrix panels of 16 nodes in place of 48, which skip more of the zeros | The chain's fit fell from 0.94 to 0.73 s, with the same weights. **Kept.** |
| Fewer conjugate gradient iterations and smaller early samples | Half the time, but weights between tests that are ordered together were off by 0.18, against 0.05 |
| Preconditioning by the features' correlations (`15cb04d9`, removed by `5e180d30`) | On labs, 36% less time at equal accuracy. On Adult and Diabetes, the log likelihood's gap to the optimum doubled. With the original samples it saved about 15%, and Diabetes was still worse. |
| **Dividing the votes among the storage nodes** | **Kept** |

A wrong guess was that a schedule tuned on simulated labs would hold for categories. That comparison also showed that votes on categories stop short already: on 20,000 Adult
rows, the weights are 12% smaller than at the optimum, and on Diabetes 3%. [That is fixed](vote-convergence.md), and the first figure was too high.

**The division.** If 96 or more generators lack a cached vote, the fitting node hands out 16 publishers at a time to every capable node, and to itself. A node
computes them in its usual child process, as one of its two fits, and returns the cache entries. Then the fit runs as before, and computes whatever is missing.
So a failed, paused, busy or older node costs only time, and the model is the same. After its own last chunk, the node waits for the others as long as its longest chunk took.

With 15 nodes, the votes of 1,000 sites should take about 15 s. **That is an estimate:** the division ran in tests and on one machine, where it cannot gain.
It takes a low-priority share of every node's processors for that time, which is why smaller fits stay on one node.
[The threshold is now 24](vote-replication.md).
