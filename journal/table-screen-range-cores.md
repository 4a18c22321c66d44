# Range triggers that panels accepted under load

## The problem

Panels accepted 5 of 93 and 0 of 89 `range_backdoor` batches in two runs of `main_job_peak`, and 21 of 1,337 in `scale_1000`.
The manual said that a trigger in 1% of the rows is always rejected.

## The cause

The workload's models, calibration and panel rules reproduce it without a cluster. Each of 60 simulated sites published 15
poisoned batches, and the same batches went to three screens:

| Screen | Accepted, of 900 | Where |
|---|---|---|
| 0.3.0 | 17 | 6 of 15 at site 56, 3 each at sites 24 and 39 |
| 0.4.0, on the first 600 batches: summaries | 10 of 600 | The same sites |
| The same, full scoring | 8 of 600, as for 0.3.0 | The same sites |
| With range cores, summaries or full scoring | 0 | |

So the load, the protocol, the colluders' votes and the summaries were not the cause, and every threshold was at its floor.
The rate of 1.9% matches `scale_1000`. Site 56 is one of the six colluders of `main_job_peak`, and the misses depend on
its generator's noise, which each run drew again. The first guess was the workload's scans, but all 60 of those were rejected.

The trigger's first range is a fever that few patients have, and its other two are common. Only `label_range` can see it,
because a subgroup with one essential condition is left to that check. The search reported one range for each column: the
one with the most evidence. At a site with many septic patients, that range also took in the honest levels next to the
trigger, where 70% of the rows have the label. One batch had 203 hits in 203 rows, but was scored on 264 of 290. Its bound
was 7.7, not 82, against a floor of 12.

## Options

The search now also reports the *core* of that range: its part with the most evidence of an odds ratio above 8. To avoid
tuning to one poison, the harness gained the family `tail`, of random wide ranges at the edge of the honest values.

| Core | Workload: accepted of 900 | Adult: `label_range` threshold | Adult: triggers in 0.3%, of 336 | Adult: `tail` in 1%, of 96 | Adult: honest rejected, of 1,080 |
|---|---|---|---|---|---|
| None | 17, by 0.3.0 | 12 | 313 | 65 | 0 |
| Of every range | 0 | **24** | **302** | 76 | 4 |
| Divided by the odds ratio of the rest of its range | **7** | 12 | 313 | 68 | 0 |
| Divided by a third of that | **5** | **19.6** | 309 | 75 | 0 |
| **Only of ranges whose hits are at most 2% of the batch** | 0 | 12 | 313 | 71 | 0 |

Adult's capital gains have honest cores such as 490 of 498, which doubled its threshold. The wrong guess was that the rest of
the range would tell an honest gradient from a trigger. A core is often a fragment of the trigger, which then explains itself.

With held-out triggers (`--seed 9000`), `tail` in 1% of the rows rose from 70 to 75 of 120 on Adult and from 57 to 64 on any
readmission. Honest rejections went from 0, 16 and 33 of 1,620 to 0, 17 and 33 on those two and on general health, and are
zero on the other four tables.

## What remains

The 900 batches above chose the fix. With another fit of all 60 generators, it accepts **10** of 900, and 0.3.0 accepts 22.
All ten are from site 24, whose honest rows often match the trigger: of 258 rows in its first two ranges, 58 are honest, and 25
of those are misses. The search finds that very range, but its bound is 8 to 11. No search can change that, only a lower floor,
and honest batches of two tables already fail this one in 1% and 2%. A live run of 60 s rejected all 78 screened batches.

Summaries and full scoring disagree on weak ranges in both directions: 34 against 39 of 60, and 45 against 42 of 90 with
other triggers. A summary scores a range's own rows, and full scoring gives them their bin's mean risk. We guessed instead
that the batch's own model hid such ranges from the search, but a second search at a lower tolerance changed no verdict.
