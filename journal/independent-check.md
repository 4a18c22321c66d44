# The independent check

## Problem

`cirrus-bench run` shares the product's client, Merkle code and assumptions, so both can be wrong in
the same way. `tools/blackbox` was written from the promises, the docs and `--help`, without reading
the implementation or this journal. [Verification](../docs/verification.md) lists what it checks.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Verify while reading, or afterwards? | Record raw responses, and compare them with the final log. | Mutated histories then test the whole checker. Proofs are unique, so comparison replaces a second algorithm. |
| `cirrus cluster up`, or own processes? | `alliance init` and child processes | A node needs its proxy before it starts, and only a parent sees an unrequested exit. `cluster up --sites 0` served to test the mode for separate machines. |
| Trust the audit trail for P3 and P7? | No | The exchange writes it. Budgets are summed from the `--epsilon` flags, and a phase with four running validators must accept nothing. |
| Read files from running nodes? | Restart them first | Their memory caches would hide lost shards. |
| Wait for repair between storage faults? | Only after disk faults | With a wait after every fault, seven faults took 87 s; without, 60 s at a higher load. It is also stricter: a wipe can follow writes that two nodes missed. |

## Findings

1. **A repeat of an accepted release was refused as `over_budget`.** After a site trained a generator
   that a cap did not cover, `site publish` chose it by default and failed before it looked up the
   release ID. New publishes failed too, although the earlier generator was free: 87 refusals in one
   run. The first checks missed this, since they allowed any refusal under faults. The tally of error
   messages showed it, and a repeat must now get its first outcome. Fixed in 1cc08cb. New default
   publishes are still refused, on purpose, and the error now names `--generator`.
2. **`site publish` ignored `--timeout` while `site run` was stalled.** Five of five commands with a
   6 s timeout were killed after 240 s. The docs also did not say that publishing needs `site run`.
   Fixed in 602c9f9.
3. **A conflicting publish printed the other request's release as accepted**, with exit status 1.
   After an unknown outcome, the command looked up the release ID without comparing the request. It
   took a site crash during a concurrent conflict, once in five runs. Every run now provokes it with
   a 1 ms timeout.
4. **Gaps in the docs.** Two pages disagreed on whether every generator is calibrated. None said that
   release IDs are per site, or which bytes the signatures of scores and manifests cover, so this
   checker does not verify those signatures. The pages now say all three.

## Failures of the checker itself

- **One threaded proxy for all members** (162879c) passed with 16 sites. With 60, at a load average
  of 95, the pool reached only version 226 in 100 s and storage did not recover within 90 s. That
  looked like a product fault, but proxied members timed out while direct readers got answers. With
  one asyncio process for each member, the same seed and binary accepted 755 batches.
- **Releases stayed pending for three minutes** in one run. All 56 paused sites had died of SIGHUP:
  the launching shell exited during the validator outage, which orphaned the process group.

## Runs

On a 32-core AMD EPYC virtual machine shared with other work. A full run takes 3.5 to 4.2 minutes.

| Product | Seed | Sites | Publishes | Accepted | Faults | Violations |
|---|---|---|---|---|---|---|
| Before 162879c | 1 | 16 | 209 | 132 | 21 | 0; neither finding had a check yet |
| 3df02fa | 2 | 60 | 1,030 | 771 | 45 | 1 of finding 2; finding 1 had no check yet |
| 09884fa | 5 | 60 | 1,043 | 761 | 44 | 7 of finding 1, and 1 of finding 2 |
| 5e63325 | 606 | 20, for 180 s | 1,852 | 1,353 | 65 | 3 of finding 1 |
| 1cc08cb | 7007 | 60 | 1,033 | 756 | 45 | 1 of finding 3 |
| 8b87ea6 with the fix of finding 3 | 7007 | 60 | 1,033 | 758 | 43 | 0 |
| d0218d5 | 90210 | 60 | 1,055 | 760 | 44 | 0 |

In these seven runs no honest batch was rejected, and all 69 registered mislabeled ones were.

## Review of a changed fault test

After the checker was written, its author read the code of the change that made the runner's
conflicting batch [one row shorter](history-checker.md). The old test was wrong, but its replacement
was weaker: no conflict differed in its digest alone. A ledger mutated to ignore `ContentDigest`
shows it, in two runs each of `TestEveryFaultActionKeepsThePromises`:

| Conflicting batch | Mutated ledger | Correct ledger |
|---|---|---|
| Same row count (old) | Fails | Not run; known false reports |
| Always one row shorter | **Passes**; only a unit test fails | Not run |
| Shorter only until the ID is registered (adopted) | Fails | Passes |

## On separate machines

Commit c7a98f8, seed 911, 60 sites for 180 s, against five hosts with a coordinator and a storage node
each. Faults from outside: a clock 7 minutes ahead, power loss on one host, a one-way partition of two, a
paused host, a host rolled back by a minute, a wiped host, and power loss on all five. With 26 site faults,
1,864 publishes, 23,885 checkpoints and 5,753 file reads, there was no violation and no missing evidence.

After the last code change, seed 4242 on one machine (f2123b9) had no violation in 1,026 publishes and
47 faults.
