# Batches with 15% flipped labels pass the table screen

**Found by** the project's attack harness. Release 0.5.0 has it too.

**How it showed.** Panels rejected 29% of such batches on the simulator, and none on Adult or any readmission.

**Cause.** Above a prevalence of about 15%, flips only weaken the associations, as [a small site's label model](../../table-screen-noise.md) does.

**Failed attempts.** Both were computed offline on batches of real generators, 8 to 12 for each cell. Cells give the range.

1. The label rate in the 15% of rows with the lowest risk under the reference. Honest generators of 1,000 patients reach 0.16 on
   Adult and 0.26 on the simulator. Flipped batches start at 0.14 and 0.16.
2. A fitted flip rate *f*, from the model *f* + (1 − 2*f*) × logistic(bins) on the batch alone. A shrunk or noisy label model is
   still logistic, so it should give zero.

| Fitted flip rate | Honest | Honest, 1,000 or 3,000 patients | 15% flipped |
|---|---|---|---|
| Adult | 0 to 0.01 | 0 to 0.01 | 0.12 to 0.16 |
| Simulator | 0 | 0 to 0.02 | 0.11 to 0.16 |
| Any readmission | 0 to **0.12** | 0 to 0.03 | **0.01** to 0.25 |
| Adult, with 15% of all real labels flipped | **0.06 to 0.15** | Not run | 0.20 to 0.25 |

The second separates two tables, but the last row shows that generators reproduce a real floor of the label rate. Every honest site of
such a table would be rejected, because stored calibrations do not hold the statistic.

A validator could excuse as much as its reference's lowest label rate in any bin. With a margin for noise, that is 0.02 to 0.17 on Adult and 0.12
to 0.15 on the simulator, for 6,000 held-out patients. With 25,000, it is 0.02 to 0.06 and 0.08 to 0.13. That leaves a clear margin only on Adult with large
sites. It would need a logistic fit of each upload and a new summary format, so we did not build it.

**Fix.** [`label_floor`](../../table-screen-flips.md). Flips of a weakly predictable label remain a limit; they cost the consensus view at most 0.0016 of AUC on the simulator.
