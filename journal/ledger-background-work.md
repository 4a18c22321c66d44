# The leader's background work at 150,000 releases a minute

## Problem

On 40 machines, `scale_2000` held 150,000 a minute through the leader's death, with the leader's machine 43% idle. So its processors were not the limit that
[the time table](time-table.md) had predicted. But from 60 s on, commits took 290 ms instead of 70, and a returning coordinator had needed 13 s to rejoin.

Wrong guess: that the two storage nodes which died at 55 s had slowed the commits. The leader's traffic rose from 80 to 500 MB/s at 60 s, and stayed high for 30 s.

## Causes and changes

| Cause | Change | Gain |
|---|---|---|
| Every archive reached 1 GiB at the same entry, and all downloaded a snapshot at once. That took 20 CPU seconds, and recurs every 75 s. | A node compacts at 1 to 1.5 GiB, by its rank. | Not measured. The downloads start at least 1.2 s apart, and are a fifth rarer. |
| The leader wrote, read back and committed one tile at a time. That allows at most five a second, and the events fill about eight. The rest must have stayed in the ledger and its snapshots; the run did not record that. | Six tiles at a time. Each is proposed once its predecessor is applied. A round no longer sleeps after the previous one. | Not measured |
| A returning coordinator applied copied entries without prefetching them. | It prefetches them. | 132 to 160 µs a release before, 90 to 107 after, in four alternating replays on four cores |
| After each new threshold, every new panel waited until the leader's newest state was acknowledged. | `get-policy` reads the earliest acknowledged state that has the policy. | Not measured |
| Encoding and decoding scores by reflection took 7% of the leader's CPU time and 10% of a follower's. | `ScoreRecord` has its own codec, which a test compares with the library. | `BenchmarkScoreRecord`, three alternating runs: encoding 0.85 to 1.02 µs before and 0.51 to 0.58 after; decoding 1.27 to 1.57 and 0.55 to 0.62 |

A limit on concurrent snapshots at the leader was the alternative to ranks. It needs a way to tell a compaction from a recovery, which must not wait.

## What remains of the leader's CPU time

Of 323 s in that run, the snapshots took 6%, signatures 21%, applying 9%, prefetching 14%, Pebble's compactions 6%, and admission 3.5%. Nothing else of ours reached 3%.

- Storage nodes have verified the same signatures. Relying on them would let one node forge a verdict, so it was not done.
- The applying goroutine was about 45% busy, and sealing at the full rate adds to that. It is the next limit.
- A new leader builds a table for each site's key, which takes about 0.5 CPU seconds for 2,000. Followers could keep them, for 170 MiB each.
- Each node's catalog poll is answered separately, which was 6% of the leader's time at 30,000 a minute. At higher rates the followers answer them.
