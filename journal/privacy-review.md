# Review of privacy and of unsafe defaults

Every sensitivity was derived again from the code, every path from a record was traced, and each caveat was read as a possible default to fix. No sensitivity was wrong. The faults were in what surrounds the mechanisms.

## Sensitivities

B is the schema's row bound, and W = 4,096 B bounds the sum of one patient's integer weights.

| Release | Bound | Why |
|---|---|---|
| Table histograms and marginals, in generator and reference | W | Each row adds its weight to one cell. Weights round down and depend on one patient. |
| Selection of marginals | W | Only Σ\|count − estimate\| is private. The range is 2W/scale, and its ε²/8 equals the charge. Cached eligibility equals a fresh answer. |
| Scan counts; sums and radii | B; 2¹⁶ B | Each quantized vector's norm is verified in integers. |
| Scan scatter matrices | 5·2¹⁸ B | 25 Σq⁴ + 49 Σqᵢ²qⱼ² ≤ 25 \|q\|⁴. A chunk of 64 rows stays within 2²⁴, where float32 is exact. |
| Scan classes, each with the whole budget | Σf² ≤ 1 | A patient's fractions f sum to at most 1, and no class reads another's releases. |

The split moves no other patient, with or without IDs. The samplers match Canonne, Kamath and Steinke, and all rounding adds noise.

## Fixed

| Fault | Fix |
|---|---|
| **The exchange's schema chose the privacy unit.** With `one_row_per_patient`, or a visit number as `patient_id`, a patient with k rows lost about k times the epsilon, silently. | Training is refused unless the name means a person or the hospital states the unit. Searching the header for an ID column was rejected: it misses other languages and exports without one. |
| **Fit time reached the exchange.** The generator was announced when stored, and the reference one fit later. | Both are stored after the last fit. |
| **Small batches passed any poison**, and five of them cancelled a rejection's penalty. | At least 10,000 rows; see below. |
| **A new generator ID emptied the inspection window**, and costs epsilon 0.000001. | Four empty windows per site and table, then one a day. Further generators share one. Mixing 16 honest generators raised the largest window statistic from 1.1 to 2.1, against floors of 5 and 8. |
| **Colluders and one faulty site disabled a check.** With c maximal calibrations, the (c+1)-th largest is the worst honest site, such as one with swapped labels. | No value counts as more than the median site's threshold. In the test, the threshold falls from 2,000 to 2 floors. |
| **An expired member could not rejoin.** The ledger refused its name, and the client its directory. A new name meant a new cap and a second vote. | `invite --renew`, and `--new-key` for a lost directory. Both keep the account. |
| **A restore reinstated members suspended after the backup.** | Storage nodes remember them, and `resume` suspends them again. |
| **Suspended sites still voted in consensus models**, while the colluder count may fall to a tenth of the active sites. | A fit reads active sites only. |
| **The scan reference used the covariance of class 0 alone.** This was private, but wrong. | All classes are pooled. |

### Batch size

Rejections out of 20 batches from four simulated sites, by one reference and a fresh inspector at the floors. Each cell is labs / scans.

| Rows | Honest | Backdoor in 0.5% | In 10% | Half the labels flipped |
|---|---|---|---|---|
| 10 | 0 / 0 | no row | 0 / 0 | 0 / 1 |
| 100 | 0 / 0 | 0 / 0 | 0 / 0 | 6 / 20 |
| 1,000 | 0 / 0 | 0 / 0 | 20 / 20 | 20 / 20 |
| 5,000, 10,000, 20,000 | 0 / 0 | 20 / 20 | 20 / 20 | 20 / 20 |
| 100,000 | 0 / 1 | 20 / 20 | 20 / 20 | 20 / 20 |

The minimum is twice the smallest size that detected everything. It also gives the consensus fit at least 10,000 rows of each publisher. A workload with smaller batches lowers it for its own tables.

The honest rejection came from a statistic of fixed rank, which rose from at most 0.45 of its floor at 20,000 scans to 1.01 at 100,000. The rank now grows with the batch.

## Not faults

- A false charge list can only raise a site's recorded spend. Assignments and previews read the reference alone. A cached schema cannot be replaced.
- Errors quote headers and mappings, not records. Workbooks use no temporary file. The quality report escapes schema text and forbids connections. `pool evaluate` opens records after its last request.
- Publishing more buys no weight in a consensus model, which reads 20,000 rows of each site, or in thresholds, which use one calibration of each.
- Colluders who withhold calibration scores only delay a table until enough honest sites have trained.

## Remaining limits

- A charge shows that at least one patient fits a table. A noisy threshold would refuse small honest files, and a person decides whether to train anyway.
- A lying exchange can exhaust a site's local cap with invented charges. That stops training, and leaks nothing.
- Windows are per storage node and in memory, so detection takes up to N times as many batches on N nodes. Routing each generator to one node would not bind a dishonest site.
- The scan view keeps published pixels, so a site's share of its images is its share of the batches.
- A release whose frozen roster has left stays pending until it is recalled.

## The panel load tests

Two assertions had been relaxed: spares from 5% to 10%, and a 30 s warm-up before the overload measurement. Over ten seeds, spares add 3.7% to 5.5%, and the test's seed gives 4.5%, so 5% is restored. The warm-up is right for throughput, since a cold minute ends with work in flight (2,027 to 2,088 verdicts, against 2,124 to 2,163 warm and a limit of 2,070). It also hid refusals of quiet sites, which now count from the start.

## Second review, of the changes after release 1

Neither reference changed a release, so the sensitivities above stand. The scan reference's sampling secret is a digest of its noisy parameters, and so costs nothing.

| Fault | Fix | Test |
|---|---|---|
| **The new input check was not charged.** Its loss reached 0.25 an attempt at 1,000 patients, and had no bound for a patient with many unreadable images. | [One draw, which the next fit pays for](input-gate.md#paying-for-the-outcome) | `TestGatedFitPaysForEveryAttempt`, `TestOnePatientChangesTheGateScoreByAtMostOne` |
| **A calibration batch could consume a failed window.** It counted as having reported the result, but the ledger fails no calibration batch. | It does not enter the window. | `TestCalibrationBatchDoesNotAdvanceTheWindow` |
| **A batch between the floor and the calibrated threshold was accepted, but entered no window.** One harmless cluster in every batch disabled the window. | Only a rejected batch stays out. | `TestFailedWindowPersistsUntilABatchCarriesIt` |
| **One site could slow every reader and block calibration.** An upload counted as traffic before its first byte, and without a timeout. | It counts from its last byte. | `TestAnUploadCountsOnlyOnceItsBodyHasArrived` |
| **Queued, unread requests of one member starved the others**, for a second each. | Members take turns. | `TestMembersTakeTurnsInAFullWindow` |

Two of the remaining limits above are narrower now: a charge shows a single patient only in a file of under 4,000/epsilon patients, and new scan views keep no published pixel.

Checked without a finding:

- **Revocation.** Every route checks the key. A stolen signing key is useless alone, because a manifest or a score must come from its own site's connection. A long poll that is open at the revocation still returns once, with tickets that the key cannot use.
- **Suspended sites count as zero in calibration.** That does not move the order statistic. It lowers the median's cap, which leaves the honest range only once suspended and colluding sites are half of all calibrated ones.
