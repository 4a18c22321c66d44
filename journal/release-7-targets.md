# The targets of 0.7.0

Every target of the release, and whether it was met. Product code was frozen at `4d01ef27`. Two fixes followed: `92ddfa70` (below) and
`2b5c8415` (the seeds of a table's fit). † marks a figure from before the final check. [The results](../docs/results) have the methods.

| Subject | Target | Result | Verdict |
|---|---|---|---|
| Recovery† | No operator after a restart in a zone outage | Needs `declare-lost` if the host has both kinds of node | **Missed** |
| | An independent record without a violation; stored releases open | | Met |
| | Each mutant of the model is caught in the simulation | 15 of 18 can be expressed | **Missed** |
| | No loss | With every coordinator and archive lost, batches newer than the backup are lost; 0.6.0 read them from catalogs | A limit |
| Input† | No silent misread or leak; twice DuckDB's CPU time; 11 times for ten times the input | Two more misreads were found and fixed; 0.76 times; 10.7 and 11.1 | Met, but for one growth run |
| Scan view | Gain at 1 of 10 and 6 of 60: 10 | Fixed trigger 13 and 15; optimized 35† and 43 | **Missed** |
| | 2 of 10: 20 | 28; 69† | **Missed** |
| | PneumoniaMNIST: 4 | 3.5; 23 | **Missed** |
| | 2*c* + 1 holders: 35 | 34, but 37 and 40 in a reproduction script; 69 | **Missed** |
| | Accuracy within 2.5 points | 2.5; with three holders 2.7 | **Missed** with three holders |
| | Class shares within 1 point; nobody excluded; 1% honest rejections | 0.7; none; 0 of 1,890 | Met |
| | Textures† 73% and 80% | 65% and 72% on EuroSAT | **Missed** |
| | Each poison row is closed or a limit | 7 of 15 | **Missed** |
| Tabular view | Mean AUC −0.005 against own rows; label AUC as 0.6.0's; BRFSS 0.705 | −0.002 to +0.009; +0.0001 to +0.0007; 0.716 | Met |
| | Rare effect as 0.6.0's | 0.89 to 0.92 against 0.91 to 1.04 | **Missed** |
| | Log odds error 0.04, largest 0.15 | 0.032 to 0.044; 0.13 to 0.28 | **Missed** |
| | Shifts 1.6 and 3.8 | 1.39 and 3.7 | Met |
| | Honest rejections 1%; worst site 5% | 0.78%; 93% | Met; **missed** |
| | 95% of flipped batches rejected | All at 41 sites; 36% on Diabetes | **Missed** on Diabetes |
| | Every poison that 0.6.0 rejects† | Three families slightly less often | **Missed** |
| | Sampling and rendering† no slower | 0.79 and 0.32 | Met |
| Structure | A toy kind; under 400 test files; 30,000 and 1,200 words; coverage† | 396; 29,600 and 1,000; no fall | Met |
| | `-short` in 2 minutes on 8 cores; CI in 20 | 116 s; 16 and 18 minutes, and up to 32 under heavy load | Met |
| | Five suites in a row on a loaded machine | One of six passed. The others each failed on other tests; one had six failures at a load average of up to 550. | **Missed** |
| One machine | Twice 0.6.0's rate, and 50,000 | 36,000 against 24,000 | **Missed** |
| | 28 CPU ms a batch | 30.4 | **Missed** |
| | Overload: 95% of the ceiling, p99 1 s | 94% to 115%; 2.1 s | **Missed** |
| | Faults at load: none refused, p99 1.5 s | 12%; 3.3 s | **Missed** |
| | 1.1 MB; 4,500 scans; 0.4 idle cores; `peak` no slower; readers† 0.6; apply† 150 µs | 0.74; 7,000; 0.39; 42 against 47 ms; 0.53; 110 | Met |
| Scale, one machine† | Storage CPU 21 ms; 31 nodes over 5: 1.4 | 28; 2.2 | **Missed** |
| | 63 idle nodes 2 cores; 0.40 and 0.70 s at 80 ms; rebuild 60% | 1.64; 0.37 and 0.57; 74% | Met |
| | A zone's loss: p99 2 s | Met without delays; 3.2 s with 80 ms | **Missed** with delays |
| | 20 Mbit/s: labs 2 s, scans 4 s | 1.6 and 2.08; 7.2 | **Missed** |
| | 110 million releases | 10 million: opening 40 ms, restart 0.27 s | **Not run** at that size |
| Scale, 40 machines | 30 nodes over 10: 2.5 | 2.1 | **Missed** |
| | 100,000 a minute, none refused, p99 1.5 s | 87,300; 8.5%; 31 s. With 2,000 sites, 97,300 of 150,000 | **Missed** |
| | A region's loss: nothing lost, stall 5 s | Nothing; 2.3 s | Met |
| | The same: none refused, first batch 2 s | 25%; 4.1 s | **Missed** |
| Ten years† | 40 refreshes within epsilon 10 and 0.01 AUC; OpenDP; both rules; altering under load; every version restored | | Met |
| | Backup and restore at 60% of the disk | Backup 44% to 65%; restore at least 55% of the disk's best rate | **Missed** for backups |
| Courses† | Warning AUC 0.81; generator 0.735; view 0.72; survival 15%; trigger 5; rejections 1% | 0.825; 0.768; 0.751; 10%; 4.8, fixed triggers only; none of 200 | Met |
| Release | Demo, installs from a git URL, 0.6.0's manual, outside contracts, 0.7.0's stored alliance | | Met |
| | `make check-faults` | 25 runs on `4d01ef27` without a violation, `renyi` included | Met |
| | `make verify` | All eleven scenarios, after earlier attempts had timed out | Met |
| | Rolling upgrade under load | Both orders, with 16 sites, a reader and sites of 0.6.0 | Met |
| | `make simulate` | Found one bug; then 28,000 schedules passed, of the default 300,000 | **In part** |
| | Planted bugs; privacy audits | All 82 are caught, 71 of them before `92ddfa70`; the audits pass | Met |
| | [Reproduction scripts and input cases](known-issues-review.md#the-reproduction-scripts) | 109 of 126 and 79 of 82. Each failure has its reason; that of a slow fitter passes only on a quiet machine. | Run |
| | The main job against 0.6.0 and the baseline | 29,900 against 25,900 and 4,000, of 30,000 offered | Met |
| | At most 15 known issues | 13 | Met |
| | No silent wrong answer | Survival times in a table of kind `table` keep about 40% of the first year's deaths | **Missed** |

## What the simulation found

Three of the first 15,000 schedules with a rolling upgrade did not converge.

- Seeds 10206 and 14170: a coordinator had promised an epoch that then ended without it. Removed members that survived in that epoch admitted it again
  at once, while the leader first commits a barrier. The node ignored the leader's reply, because it was joining, and so never came back. Nothing was lost.
  An admission to a later epoch now replaces the earlier one. We rejected remembering the highest epoch heard: one stray node could then lock a member out.
- Seed 552 was the harness. An unapplied change had four archives vote, of which two were empty, so the advice to restore was right. The harness counted the three applied ones.

## Wrong guess

That one machine could run the whole final check at once. At a load average of 300 to 700, the fits, which have a low priority, missed the checker's
timeouts, and a dozen runs gave no evidence.
