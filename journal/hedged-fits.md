# Hedging a fit, and readiness

## A slow fit

One node fits each table. At 5% of its CPU it still answered heartbeats, so readers waited 64 to 75 s after a recall, against 8 s
if it was dead.

| Option | Verdict |
|---|---|
| Judge the node by its heartbeats | They measure neither its fit's CPU share, which has a low priority, nor its reads. |
| Hedge after a fixed delay | Healthy fits take from a second to minutes. Each long one would run twice, and the second node has no cached votes. |
| **Hedge after twice the usual wait** | Chosen. Every node sees from its plans how long readers wait, so no message is added. |

Only the next node hedges, and only while readers wait. A node whose hedge wins records its own fit's duration, and not the whole wait;
otherwise the delay would double with each fit of a node that stays slow. The loser stops when it sees the new model.

In the same scenario, readers now waited 19.8 s, of which the second fit took 4.2 s (one run, on a busy machine).
The next node [now has the votes](bugs/operations/slow-fitter-blocks-default-view.md), and hedges after 5 s.

## Readiness

`/readyz` called the node's public address. That fails behind a NAT without hairpin, and can succeed at a replacement. It also passed
with every shard missing, and a rollout of empty disks that followed it lost 72% of the batches.

Full redundancy would be the wrong condition: it is briefly false after any late shard, and during a whole migration. A node instead
fixes the ledger's layout revision once after its start, and is ready when it has its shards up to there. That holds until it loses a
segment, so an outage of the coordinators takes no pinned reads out of a load balancer. A node that *starts* without a leader cannot
rule out an old disk, and is not ready. The same rollout now lost 0 of 140 sampled batches.
