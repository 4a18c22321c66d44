# When the consensus model is refitted

## Problem

Each model is a permanent file and log entry, and a fit takes seconds of CPU time. A stale model omits
new hospitals, and after a recall it is unsafe.

## Options

Decided by reasoning; only the last was built.

| Rule | Fault |
|---|---|
| Every N batches | A busy site sets the rate, and nearly every fit repeats the last. |
| On a timer | Too slow after a recall, or wasteful otherwise. |
| **When the sites' generators change** | A site that alternates between two generators can force refits. |

More samples of one generator hold no new information. So the plan takes each publisher's newest
20,000 unrecalled rows, and a fit is due only if their generators or row counts differ from those of
the last model. In a 100-second run with 833 batches from ten sites in two tables, six models were
fitted. A token bucket (16, then one a minute) removes the remaining fault. A recall of a source or a
higher colluder count bypasses all limits.

No lease selects the fitting node. Nodes agree by hashing the table's name over those that answer
heartbeats, and the ledger accepts a model only if it follows the last one and no source is recalled.
Disagreement wastes a fit and nothing else.

The first version limited only the share of time spent fitting. A profile of a short scan run showed
the fit taking a fifth of the storage nodes' CPU time, in bursts on every processor, beside uploads.
Lowering thread priority does not help inside one Go process, because a descheduled thread still
holds its processor slot. Fits now use a quarter of the processors.
