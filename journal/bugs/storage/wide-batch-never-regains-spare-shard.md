# A wide batch never regained its spare shard

**Found by** the independent check of 0.7.0 (a model). A batch that was written under heavy load stayed 3 of 5 for ever, so one
corrupt shard beside two lost disks lost it.

**Cause.** Re-encoding only ever raised the data shard count.

**Fix.** Each node finds the wide layouts in its catalog, and rewrites its share of them in the normal code, stripes included. The ledger's
rules are unchanged: it already took any replacement.

| Condition | Why |
|---|---|
| A disk takes under 3/4 of the wide rate, these writes included, and no upload queues | Uploads go first, and narrowing makes no new batch wide. |
| At most half of that rate, in groups of 1 MiB for each disk | The meter is a mean over 10 s, so by itself it would allow bursts of 240 MiB. |
| Every node is writable, and no migration runs | The new layout is then never degraded. |
| Every disk keeps 512 MiB and a third of the shards' size | That ends before space is low, at a quarter. On fuller disks, files stay wide until space is added. |

| Not built | Why |
|---|---|
| An index of wide layouts in the layout log | It changes the state hash, and lacks the files of 0.7.0. |
| One cursor, as for compaction | One unreadable file would pin it, and every pass would scan the rest of the pool. A bitmap of revisions holds the open files instead. |

**Cost.** A wide batch is written twice, 1.67 and then 2.5 bytes for each compressed byte on five nodes, and ends half as large again.
After a start, a node scans its catalog once, at up to 32,000 layouts a second. By arithmetic, an hour at 45,000 lab batches a minute
takes 10 hours to narrow.

Five nodes and a coordinator in one process, on three processors of a busy machine, with 901 wide batches of 0.2 MB. Narrowing began with a restart of
every node, beside one small upload every 30 ms. Three runs:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Seconds to narrow 61 MB of shards on each disk, which became 92 MB (limit: 5.5) | 6.1 | 10.9 | 6.4 |
| Upload meanwhile, ms: median; p90; slowest | 5; 35; 105 | 8; 17; 84 | 6; 23; 116 |
| Upload afterwards | 8; 10; 17 | 8; 10; 12 | 8; 10; 12 |

The runs do not separate the restart's share of the tail from that of narrowing. Separate machines were not measured.

**Tests.** `TestWideBatchRegainsItsSpareShardOnAnIdleCluster` and `TestWideBatchIsKeptUntilLoadHealthAndSpaceAllowARewrite`. Tests that need
a file to stay wide now set the low wide rate on every node.
