# Inspection windows against a dishonest publisher

**Problem.** A window over a generator's batches lives in one storage node's memory, and the publisher chooses the node, the generator and the timing. We read the upload path for ways to use that. The gains below follow from the rules; they were not measured on a cluster.

| Evasion | Gain | Now |
|---|---|---|
| Upload clean batches and disconnect before they are registered, or reuse a release ID | Every published batch carries poison, and the padding leaves no record | Fixed: only a batch sent for registration, and not refused, advances a window |
| Pad a scan window with small batches | Three batches of 100,000 rows for five of 10,000: 86% of rows instead of 37.5% | Fixed: an entry expires after eight times its own rows |
| Put table poison in the rows that overflow a window, or that thinning skips | Never seen | Fixed: overflow carries over, and the thinning offset is random |
| Evict a window with new generators | None beyond the next row: empty windows are rate-limited, and sites cannot evict each other's | |
| Spread over nodes and generators | 4 empty windows a node, one more a day, and 4 after a restart. With 5 nodes: 60 scan batches, then 15 a day | Remains |
| Send one clean batch to several nodes at once | It advances each node's window | Remains |
| Declare a new generator after a block | Costs a negligible epsilon, but the audit shows the failed window | Remains |

**Two phases.** `Inspect` never makes a window forget, and `Commit` advances it. The first design had three flaws, found on paper:

- Committing only after a successful registration lets a publisher disconnect while the call is in flight, and so publish without entering the window. An unknown outcome therefore commits too.
- The node cached each result for retries. A publisher could collect passing results while the window was empty and register them later. A retry is now inspected again.
- If scan batches entered only at `Commit`, concurrent uploads would not see each other. They enter at `Inspect`, keyed by a content hash, and only their expiry waits for commits.

**Why not one window in the ledger.** A table's window holds 24,000 rows, which the ledger must not carry. Binding each generator to one node would make that node's failure block its site, or reopen the hole at each failover. And a perfect window still passes three scan batches in eight, so the gain is small. The consensus view is the defense against low-rate poison.

**Suspended sites.** Their calibration batches kept counting, so after an operator suspended six colluders and lowered the colluder count, their values still raised thresholds. They now count as zero. Dropping them instead could leave too few calibrations and stop a small alliance's publishing. The rule is a flag on the suspension, so release 1's commands and audit trails replay unchanged.
