# A refit costs what changed

## Problem

With 1,600 sites on nine storage nodes, 40,000 batches a minute and three nodes killed, new generators entered the view after
52 s at the median and 91 s at worst. In 0.7.0, with 1,800 sites, half took over 200 s. The fitting node's log showed four costs.

| Cost | Measured on that cluster |
|---|---|
| A fit repeated 100 votes on more rows before it took up a new generator. | 58 s under load, and all nodes were saturated for 10 s |
| Loading and combining the cached votes | 6 to 8 s on a quiet node, 19 to 33 s under load |
| A first fit that covered 818 of 1,600 publishers was combined, stored and then refused. | 13.5 s, including its votes, which were kept |
| Each node planned every site again after each batch. | 3.5% to 4.2% of each node's CPU time |

The fitting node survived that run. Its successor would have computed every vote again, on up to ten times the rows of the first fit.

## Changes

| Change | Its own effect |
|---|---|
| Votes on more rows run beside the fits, on one processor of each node. A fit takes up the finished ones. | No fit waits for one. Their total CPU time is the same. |
| A later generator enters with its first 20,000 rows, if it has enough for another vote. | Its vote takes 0.8 s, however busy its site is. |
| The table's first majority of nodes, up to five, copy the cache each second. | A successor only combines. It costs 190 kB a lab generator at each of them. |
| Votes are divided from 24 on, not 96, in equal parts. | A first view of 60 sites uses all nodes. Not timed alone. |
| A fit whose coverage the ledger would refuse ends after its votes. | Saves one combination and one stored file. |
| A plan reuses each unchanged site. | Removes `planPublisher`, which was two thirds of the planner's time. Not profiled again. |
| Faster loading and combining, with the same model bit for bit | 26.4 to 27.9 CPU s before and 15.4 to 16.7 after, in three alternating runs |

The last row is for 1,600 publishers, drawn from 640 votes of 40 private lab generators, on five cores. `BenchmarkRefit` repeats it
on simulated rows. The profile was flat. In a profile of 26 s, sorting the votes on each coefficient took 5.9 s, and a radix sort takes a fifth
of that for 2,000 distinct values. Building a chain's features only to check a vote's size took 1.8 s, and decoding CBOR numbers 2.6 s.

On one machine, with 48 sites, five storage nodes of which two were killed, and five cores in all, the lag of 13 new generators was:

| Seed | Before: median, maximum | After |
|---|---|---|
| 35 | 4.9 s, 13.7 s | 2.0 s, 5.7 s |
| 36 | 4.8 s, 7.7 s | 2.3 s, 3.5 s |

On the cluster, one run then had a lag of 16 s at the median and 29 s at worst. Fits took 5 to 7 s on a quiet node, and 8 to 15 s under load.
The fitting node survived that run too, so a takeover was checked only on one machine: with 48 sites, the successor fitted four models without dividing any votes, and the lag stayed under 5.2 s.

## Congestion

We assumed that niceness 10 protects uploads. With 2,000 sites at 150,000 batches a minute and two nodes down, dividing 125 votes on more rows
cut the accepted rate from 127,000 to 89,000 for 15 s. Such votes now also wait while a node's uploads queue, for up to two minutes each.
Another fit that starts then gets half of the processors, unless the table has no view. Neither rule was timed alone. Votes do not wait for a dead
peer, which may stay dead.

## Options that were not built

| Option | Fault |
|---|---|
| Store votes as erasure-coded files | They would be permanent, need a ledger entry each, and outlive a recall. |
| The fitting node pushes each vote | A node that was down, or has a new disk, never catches up. Comparing lists repairs any difference. |
| Choose the holders among the healthy nodes | A failure would start copies of 300 MB at the worst time. |
| A resident process that keeps the converted votes | A conversion depends on the consensus shares, which each new vote changes. Only the loading, under a tenth, would be saved. |

A wrong guess was that bytes in place of CBOR floats would remove the decoding. Most of it was the label model's integers.

## What remains

A fit still combines all publishers, about 10 CPU ms for each, and under load it gets only what the node leaves. No function holds a
fifth of that time. The lag is at most two fits, or one and the interval between them, so the goal of 20 s needs fits under 9.5 s.
Computing a new generator's vote during the preceding fit would save about a second of each; it is not built.

Course votes are no faster. With 34 measurements, one took 2.2 s on 20,000 rows and 7.2 s on 400,000, of which matrix products were
28% and a step's features about a third. They gain only from the division, the smaller first vote and the background.

Storing a model does not pass the admission of uploads, so it did not queue behind them.

## Memory

A fit of 2,000 lab publishers peaked at 1.8 GiB with about one generator each. With the maximum of six each, 4.1 GiB were live, and the
process held 5.9 GiB under the default limit.
