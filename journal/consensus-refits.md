# When the consensus model is refitted

The sections up to "A reader that waits" describe releases up to 0.3.0. [The last](#incremental-refits) replaces their sources, pauses and heartbeats.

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

## After an upgrade

The plan compares only sources, so a quiet table kept the weaker model of an earlier release forever. A test
that registered an older model saw no refit in a minute. The format version cannot tell: a fit changes without it.

| Option | Outcome |
|---|---|
| A `fit_version` field in `register-model` and the log entry | A 0.2.0 replica ignores the field and hashes another leaf, so the ledger diverges. |
| A new ledger command | A 0.2.0 replica stops on it. Nodes send it unprompted, so it would need a replicated upgrade gate. |
| Refit at every start, or when a new fit has another digest | Costs a fit for each restart, and two releases replace each other's models. |
| **`fit_version` in the model file; refit only a lower one** | No ledger change. Earlier decoders ignore the field. The responsible node reads each model once. |

A rolling upgrade of three coordinators and three storage nodes from the 0.2.0 binary added exactly one model
to each of two tables, before the last restart. A pinned view kept its bytes, the 0.2.0 client read the new lab
view, and the 0.2.0 auditor verified the trail. A table with too few publishers for a fit keeps its old model.
Readers do not wait for this refit, because its node may be the last to be upgraded.

## A reader that waits

With 0.2.0, a pull right after eight sites' first scan batches waited 30.6 s, warned, and returned a model of
four sites. The first guess was a slow fit, but a fit took under 10 s. The cause was the pause of nine fit
durations after the first model: the complete model came 86 s after it.

| Change | Gain by itself |
|---|---|
| A timeout of 5 minutes | The right model, but only after the whole pause |
| A waiting reader lifts the pause and the token bucket | The wait is one fit: 9.5 s after a first batch |
| Python waits only for the named tables | A lab reader during a scan refit: 0.09 s, from 8.5 s |
| The wait ignores publishers after its starting version | It ends while sites keep joining; not timed |
| One goroutine for each table, two fits at once | A lab fit does not queue behind a scan fit on the same node; not timed |
| A suspension or reinstatement is awaited too | The next read has the right publishers; it had the old ones |

Lifting the pause for every new publisher would be simpler, but would fit continuously while an alliance ramps up,
with nobody reading. The wait travels in heartbeats, as the index of the model to be replaced, so it needs no
timer, and 300 waiting readers cost the fitting node nothing more than one. A retrained generator is not awaited,
because one site could then keep every reader waiting.

Python's `open_version` does not know the table:

| Option | Fault |
|---|---|
| Pin at once; `open_view` advances the version | A number already sent to other ranks, or cited, no longer names the rows. |
| A required `tables` argument | Breaks every existing program. |
| Pin at the first use (`2c064ea`, since removed) | A second table then came from a later version, which the citation did not identify. |
| **An optional `tables` argument** | A program without it waits for all tables, as before. |

## Which views hold a site's rows

Both clients downloaded the model, 4 MB for scans, and compared its first bytes with a CBOR prefix. Decoding the
header in each would add a CBOR dependency to Python and keep the rule in three places. They now call
`describe-model`, which asks the renderer's own `NeedsSource`. Readers already trust that node for the view.

## Incremental refits

In 0.3.0, a new generator waited 76 s at 60 sites, and a recall closed the view for 9 s, or 22 s with 300 waiting jobs (six cores).
The freshness benchmark, run once on that release on an overloaded 32-core machine, gave 80 s and 12 to 16 s for labs.
Each poll of each job searched the log for the plan, 48 ms at 600 sites, and each fit read every source and was followed by a
pause of nine times its length. A site's newest rows also replaced its history.

| Change | Its own effect |
|---|---|
| Each node follows the log, and keeps each generator's first batches | A poll reads no entry. The catalog loses its index of publishers, one write for each batch. |
| A long poll, which calls the leader only the first time | One call for each job every 2 s, not every 200 ms, and no delay after the model |
| A cache of votes | At 600 lab sites, a fit with 300 votes to compute took 21.7 s, and one with none 4.7 s (12 processors of a loaded machine) |
| No pause for a new generator beyond 1 s | The lag is at most two fits and 1 s |
| A limit for each site, not for the table | A site with endless generators delays only itself; before, it used up everybody's tokens |
| A fit that readers wait for computes no avoidable vote | A recall costs one combination; not timed alone |
| Votes on more rows are spread over fits, a sixteenth of the publishers each | Bounds the fit that a new generator can arrive behind; not timed alone |

[The manual](../docs/results/components.md#refits) has the resulting times. Sources are now a generator's first batches, so
they never change once there are enough, and a vote can be cached under their digests.

An index by generator in the catalog would have avoided the saved history, but every node would have copied its catalog again at the upgrade.
The history keeps 16 batches of a generator. If all 16 are recalled one by one, the generator has no vote until its next batch.

Every generator's deviation in each model's event would be about 70 kB at 600 sites. The trail records only the scores that changed by a tenth.

Two mistakes. The history marked a change by its entry's index, so the pool's very first batch, at index 0, looked like no change, and the
status called a table with one batch healthy; an end-to-end test found it. And the fit first read its sources as a background transfer, which waits
while any reader does, so busy readers could have delayed the model that other readers were waiting for.

Not built: a second node with a warm cache. After a failover, the first fit computes every vote again.

## View lag under faults

`main_job_peak` had a lab view lag of 18 s at the median, against 4.5 s without load. We guessed that the fit's low priority
was the cause. The logs of one run, on a machine with a load average above 100, showed two others. The fitting node was the one that
the workload cuts off and later slows, and its fits then took 18 to 38 s, where its first ones took 4 to 6 s. The load is part of that.

| Cost on a new generator's path | CPU time, one run | Change |
|---|---|---|
| Its own vote, on 20,000 rows | 0.4 s | |
| Up to eight other votes, repeated on up to 200,000 rows | 3.3 s each, on one core each | Left to a later fit, for at most a minute |
| The ten files of such a vote, read in turn from slow peers | | Five at a time |
| Combining 60 publishers | 4.2 s; 1.5 s on 8 cores | |
| A scan fit | 31 s, half of it in matrix kernels | None: the rest is spread over many small loops |

Neither change was timed alone. [The main job's runs](main-job-throughput.md) have the resulting lag. A second node with a warm cache
would remove the cold fit after a failover, at twice the cost of every vote; it is not built.
