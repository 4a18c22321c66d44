# Commands whose work does not grow with sites or history

## Problem

While 1,800 sites calibrated, storage nodes' calls to the leader timed out for 70 s, and the leadership changed. Every replica applies
commands on the goroutine that also sends its heartbeats. We had blamed `calibrateTable` alone. Each calibration in fact caused five passes
over all sites:

1. It decoded and sorted every site's calibration.
2. The new thresholds needed a new policy, for which every validator's record was read.
3. They also voided the count of inactive validators of every pending policy, and each was recounted.
4. They raised the directory's revision. The next block waited while every member was read again, and [every site fetched the result](directory-herds.md).
5. The new revision voided the leader's verification of all blocks in flight, so every replica repeated it while applying them.

A join counted all members, a site's first batch parsed the model and read all publishers, and a recall parsed all earlier recalls and
loaded all sources of the model.

## Options for thresholds

| Option | Outcome |
|---|---|
| Recompute them once for every n/64 calibrations | Not built. It changes which calibrations a policy reflects, so the auditor, its saved state and the opening of a table would all need the new rule. One command would still read all sites. |
| Recompute them once for each block | Not built. The trail does not show where a block ends, so an audit could not check a policy. |
| Keep the decoded calibrations in memory | Not built. Sorting them, and grouping their effects, would remain. |
| **Keep each check's values sorted in memory** (`protocol.CalibrationSet`) | No rule changes, so it also works at cluster version 5, and the auditor is unchanged. |

`blockMemory` holds those sets, the rosters, and the number of new publishers that each view tolerates. Any other command that writes what
they depend on drops them, and the next block reads all sites once. `TestBlockMemoryChangesNoOutcome` compares it with a plain `Apply`.

## What cluster version 6 stores

| Record | Saves |
|---|---|
| The last 64 changes of members, with a hash chain and the revision of the last change of a key | Passes 4 and 5. A hash, because an epoch change can reuse a revision. A list in memory would race with a copied state. |
| The number of active sites | The count in a join |
| Recalls by site | Parsing other sites' recalls, in a recall and in `get-account` |
| The model's sources by site | Loading all of them in a recall |
| Each generator's first and last sealed batch | The search for an unrecalled batch |

## Results

`BenchmarkLargeAlliance`: 1,800 sites, four checks, 17,000 sources, a store in memory. Milliseconds in `Apply`, in three alternating runs on a loaded machine.
It leaves out passes 4 and 5.

| | Before | After |
|---|---|---|
| A calibration, with its registration | 5.6, 11.4, 10.2 | 0.23, 0.40, 0.41 |
| A site's first batch while a view is served | 4.2, 6.6, 10.7 | 0.12, 0.17, 0.12 |
| The recall of a release | 18, 35, 35 | 0.05, 0.06, 0.05 |
| A model | 21, 30, 59 | 13, 29, 13 |
| An ordinary batch | 0.08, 0.10, 0.19 | 0.08, 0.14, 0.14 |

`TestReadsOfACommandDoNotGrowWithSitesOrHistory` counts the reads of 20 cases with 4 times the sites, and with 16 times the history. Seven failed before.

On 30 machines, with [the smaller directories](directory-herds.md), 1,600 sites then calibrated in 2 s. Before, calls to the leader had timed out for 35 s.

## Left

- A model reads its sources and all recalls. A suspension, a new colluder count and a change of a table read each site once, and so do the commands of key rotations and restores, which the test omits.
- A recall reads its own site's recalls. It still searches the summaries if the first and last batch of each remaining generator are recalled one by one, or if they were sealed before the upgrade.
- A policy names every validator, so each change of a threshold adds 20 kB to the ledger for good.
