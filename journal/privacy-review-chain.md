# Independent privacy review of the chain generator

The reviewer wrote none of the chain, and derived each sensitivity from the code. Neighbors differ by all rows of one patient. *B* is the
row bound, at most 1,024, and *W* = 4,096 is the weight of a row. **No fault of privacy was found.**

## Sensitivities

| Release | One patient's term | L2 bound | Declared |
|---|---|---|---|
| Patient counts | 1 in the total, and 1 in each of the first three classes of their own rows | √4 | 2 |
| A column's groups, or its codes | Each row adds its weight to one cell, which the schema defines. `WeighRows` rounds down, so the weights sum to at most *BW*. | *BW*, if all rows share a cell | *BW* |
| Classes, once or twice for each outcome | The same. A priority *p* gives the weight ⌊*BWp* / max(*B*, Σ*p*)⌋, and priorities come from the first release. | *BW* | *BW* |
| Chain gradient, 14 times | At most *B* rows, selected independently of other patients, each of norm at most 65,472 | 65,472 *B* | The same |
| Label gradient, 6 times for each model | A row's norm is at most `normPerWeight` times its weight, or the row is zeroed | `normPerWeight` · *BW* | The same |

**One row of the chain.** Its gradient is the outer product of integer features *f* (multiples of 1/32, at most 255 steps; the intercept
is 64) and integer residuals *r*, on the weights that the layout reads. So its squared norm is Σ *r*² ‖*f*‖² over the nodes, with the
features that each node reads. `measureFeatures` and the mask use the same rule: all earlier features for a class or location node, and
the primary ones otherwise. The floating-point factor only aims at the bound. `quantizeResiduals` truncates, computes that sum in `int64`,
and zeroes the row if it exceeds 65,472². A NaN or infinite residual becomes some integer, which is clamped to ±1,024 and then meets the same
test. Every node reads the intercept, and 1,024 · 64 > 65,472, so a kept residual is at most 1,023.

**The sum is exact.** A chunk has 64 rows, and 64 · 255 · 1,023 < 2²⁴, so every partial sum is exact in `float32`, in any order. Elements
that no node reads are dropped by the public mask. A row's residuals must not depend on its position in a chunk, or adding a patient would
change the rounding of others: `TestSumIsExactlyThatOfItsRowsOnAnyNumberOfCores` checks that, and the replay audit plants its patient first.

**Overflow.** A chain has under 1,100 features and 800 nodes, so the norm's sum is below 2²⁰ · 1,100 · 255² · 800 < 2⁵⁶. A gradient's element is below 2¹⁶ for each
row, and a histogram's below 2¹⁷, so neither overflows with 2³² rows. A label gradient is exact below 2²⁸ rows. A release whose noise
would exceed 2⁵⁶ ignores its input. The label model's row test uses a floating-point bound on the features' norm, which
[its own review](privacy-review-label-model.md) covers; that code is unchanged.

## The budget

| Part | Share |
|---|---|
| Patient counts; the model | 1%; 99% of the first artifact's, after the input check is paid for |
| Histograms | 12% of the model's, in shares that are divided by their sum |
| Classes | At most 2 · 20% / *k* for each of *k* outcomes, so at least 48% remains |
| Label models | Scaled to at most three quarters of that remainder. Without any, the factor is min(1, ∞). |
| Chain | The rest, at least 12%. Its steps get (6 · 0.2 + 8) / 9.2 = 1 of it. |
| A label model's steps | Σ 2*s* / 42 for *s* = 1 to 6, which is 1 |

The accountant rounds every share down, and panics before it exceeds 1. Shares that depend on earlier releases are valid, because the total
is fixed in advance.

## What steers the fit

Real rows are read in `WeighRows`, `SelectRows`, the cell functions of the histograms, the first `sumGradients` of `releaseGradient`, and
`privateRows`. The layout, clipping norms, Hessians, ridges, sample sizes, calibration and the compensation for constraints read only
released values and the chain's own samples, whose seeds are constants. A vector's length depends only on the layout. `Fit` returns no error,
and constraints never filter real rows, so the refusal to publish a generator with few valid rows is post-processing. The number of tasks and
the duration depend on the true row count, and the result does not.

One premise is not checked in the code: features must be finite. A NaN feature would turn each chunk's sum into an unspecified integer, and
so reveal something of the number of chunks. Features come from released shares, each of which has a floor, and we found no way to get one.

## Audits

The audits called the fits directly, so they missed the patient counts of `training.Train`. The replay audit now runs `Train`, with a patient
of five classes who attains the sensitivity exactly, and the accounting audit reads the noise records that a site saves.

| Audit | Result |
|---|---|
| Accounting, 180 fits | At most 0.9999998 of the charged epsilon. Tables spend at least 0.957; a scan generator with too few scans leaves most of its budget unspent. |
| Replay, six fits | No violation. Chain gradients move by 0.995 to 0.999 of their sensitivity, and the worst patient loses 0.93 of a table generator's budget. |
| Membership, 600 trials, tables only | Epsilon is at least 0.00; 2.57 with a hundredth of the noise or no row bound |

The membership audit leaves out the counts: with 1% of the budget, even a hundredth of their noise would go undetected.

## The card's searched shifts

The figure for a column other than the label is a search over votes. To test it, colluders sent *rows* that tie the search's trigger to the
column, and their votes and shares were computed as usual. Twelve columns of simulated sites of 16,000 patients were attacked in both directions.

| Sites, colluders | Achieved over stated, one value | Eight values |
|---|---|---|
| 40, 4 | 0.14 to 0.86 | 0.21 to 0.81 |
| 10, 1 | 0.04 to 1.07 | 0.13 to 0.69 |

One of 48 attacks exceeded the card, with 0.50 against 0.47. So the figure is a fair estimate and, as the card says, no limit: it assumes
colluders of typical rank, and fixed shares.

## Second review, after indirect inference

Another reviewer, who wrote none of the [new fit](chain-indirect-inference.md), derived these from the code. They replace the two gradient rows above. **No fault of
privacy was found.**

| Release | One patient's term | L2 bound, which is the declared one |
|---|---|---|
| Chain gradient, 4 times: 2% + 4% + 10% + 84% | At most *B* selected rows. The scale's new residual reads only its own row, and precedes the integer test. The mask and `measureFeatures` both read `IsPrimary`, and the halved curves are rounded to steps afterwards. | 1,023 · 64 · *B* = 65,472 *B* |
| Label gradient, 6 times, from 99% of a model's share | Unchanged. `computeSigmas` and the steps use the same child accountant. | `normPerWeight` · *BW* |
| Label errors, at most once, from the remaining 1% | Each row adds its integer weight to one of two cells. With priorities, the weights ⌊*BWp* / max(*B*, Σ*p*)⌋ still sum to at most *BW*, for any number of rows. The cell is decided by integer logits of the row's own codes, so it does not depend on the row's position in a slice, even if a sum wraps. | *BW*, if all rows share a cell |
| The reference's three kinds of histogram | Unchanged. Its new constraints come from the schema. | *BW* |

**Branches.** `chooseGain` skips its release by the model and synthetic rows alone, and then leaves the 1% unspent. The gain divides by the released row count.
Only the one `sumGradients` of `releaseStatistic` takes real rows; `measureGap` takes synthetic ones, whose number follows the released count. Every loop has a fixed
length or stops by released values, and a release's length depends only on the layout.

**Textures.** `describeImage` reads one image and constants. Its values are clamped and encoded by the schema's fixed ranges, and the rows keep their order, patients
and row bound. So an image changes only its own row. The exception precedes that: an image that several patients have omits the rows of all, which
`docs/design/privacy.md` states.

**The input check's draw.** A score that moves by 1 moves the log odds by 1/`Scale`, which is the range of the privacy loss, so 1 / (8 `Scale`²) is right. The
scores themselves were not reviewed here.

**Replay audit,** run again: no violation for the generator (1,230 releases), the reference or training. Chain gradients move by 0.997 to 0.999 of their sensitivity, label
errors by more than 0.9, and the worst patient loses 0.92 of a generator's budget.
