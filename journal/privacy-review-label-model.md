# Privacy review of the label model, the correlations and the new inputs

## Problem

Since 0.3.0 and [its review](privacy-review.md), the table generator gained two releases, the input check five limits, and the reader several formats. Each
sensitivity was derived again from the code, by a model that had written none of it, and then tested on neighbors built
to be worst cases. The noise mechanisms held. All faults were before them, where records become rows and counts.

## Faults

| Fault | Worst neighbor | Effect | Fix |
|---|---|---|---|
| A join's score counted unmatched keys | One patient with 300 visits only in the label file; or a shared lookup table, where k matches moved the score by k + 1 | The score moved by 300, not 1: log odds of 4.2 at epsilon 1 | Count patients; without IDs, ignore unmatched keys |
| A file without a usable row was refused exactly | 300 unusable patients, and one whom the schema fits | A pass had the chance 8e-4 against 0, where delta is 1e-9 | The same draw for both |
| A FHIR line over 1 MiB was dropped | One patient's entries take a Bundle over the limit; or one entry has a numeric `fullUrl` | Every other patient of the Bundle vanished | Lines of up to 256 MiB, then an error; type errors stay in their entry |
| Revisions were indexed in the order that goroutines finished | Three revisions that compare in a cycle, split by a block boundary | Other patients' line count selected a patient's value | Index in file order |
| A file without a header let its first record select the format | An ID that starts with `PAR1`; a carriage return in a quoted cell | One patient made the file unreadable | The mapping selects both |

The tests are in `internal/site/records/isolation_test.go` and `internal/site/training/input_gate_test.go`. The old test of the
gate's sensitivity passed because it drew counts that moved by at most 1. It assumed what the reader had to provide.

### The join

A score that moves by 2 is already too much. With S = 2α and a shift of d, the moment of a run of refusals has the
denominator α − (α − 1)·e^(d/S) as the chance of a pass tends to 0. That is positive for d = 1, and about 0 at d = 2.

| Option | Outcome |
|---|---|
| Keep the keys, and document the gap | The state before. The gap was up to 11 in log odds, and the lookup table's case was not in it. |
| Divide the keys by the row bound | A patient may have more keys than rows. |
| Require 7 S matched patients of every join | Refuses 450 real positives two times in three. |
| No limit on a file without IDs | Trains on labels that are all the default, which is the fault that the limit is for. |
| **Count the patients of the joined file; without IDs, require 5 S matches** | Chosen |

No private rule does better without IDs: 2,000 unmatched keys may be one patient's, so the file is a neighbor of an empty
one, and only the matches remain. From the score at epsilon 1, such a file is refused with the chance 99.3% at 0 matches
(99.9% before), 50% at 355, 11% at 500 and 0.01% at 1,000. That is the price: a correct file of few visits was accepted
before, and now needs the patient ID as a column. A FHIR Patient has up to two IDs, so a FHIR file counts as one without.

### No usable row

A file with records but no usable row now trains once in about 1,100 attempts if it is small, as its neighbor does, and
under once in a billion from 1,500/epsilon patients. A file without any record is still refused exactly: no schema can
bring that about.

## Derivations that held

**Label gradient.** A row adds r ⊗ x, with integer residuals r and integer features x. The code zeroes r unless
|r|·n ≤ c·w, where w is the row's weight, c is `normPerWeight` and n bounds |x|. A patient's weights sum to at most
4,096 times the row bound, also with class priorities, so the triangle inequality gives the declared sensitivity. The check
covers all logits together, so several classes need nothing more.

| Premise | Why it holds |
|---|---|
| n ≥ \|x\| | Main features are sums of at most 128 integers up to 2^16, exact in float32. A sum of at most 512 squares errs by 3e-5, under the margin of 1e-3. |
| The pair sums are exact | A digit is at most 64 and a score 63: 64 rows give 64·64·63² = 16,257,024 < 2^24. |
| No overflow | A term is below 2^35, and there are under 2^27 rows. The sensitivity is below 2^45. |
| A row's term ignores its position | Tested bit for bit, with the assembly and the portable kernels. |
| All else is released | The basis, whitening, clipping norm, start and Hessian read synthetic rows and the noisy row count. So do the test for a sharp label and the budget shares. |

With 128 columns, saturated logits and equal extreme rows, one patient moved the gradient by 0.982 of the sensitivity
at a row bound of 1, 0.999 at 1,024, and 0.996 with three classes and priorities up to 16.

**Budget.** The six steps take 2k/42 of the label model's share, which sums to 1. The label model, or the marginals that
replace it, take the accountant's remainder. Shares round down, and the accountant panics before it overspends.

**Correlations.** A clipped integer vector q has |q| ≤ 512. Its weighted triangle has the squared norm
25 Σ q_i⁴ + 49 Σ_{i<j} q_i² q_j² ≤ 25 |q|⁴, so a patient's selected rows move it by at most 5·512² times the row bound.
A chunk's sums reach 64·2^18 = 2^24, which is exact. The features and the clipping norm come from synthetic rows.

**The other limits of the input check.** A patient is in one of read, misread and erased for each column, and is
informative or not. Each score is a sum of such counts with coefficients within ±1, where two that can rise together have
opposite signs. Maxima and minima keep that bound. The share of unidentified records remains the documented exception.

**What a site sends.** The compact scan encoding acts on synthetic images only. A score of a summary reads the same
charged reference as a score of a file, and the sample of full scores is independent of the data. The local cap and the
status calls depend on no record. The quality verdict is computed after the artifacts are stored, and reaches only the
report and a terminal.

**`pool evaluate`.** It is a third command that opens records. In 0.3.0 it opened them while its client was still open.
Now it closes the client first. Under `strace`, for both views, every connection was closed before the input was opened,
and no socket call followed. `site train` and `site check` made none at all. No automated test checks this order.

## The audit

The membership attack now also targets the label model alone, with the whole budget and fixed synthetic rows. Its
statistic is the logit of the planted row.

| Code | Lower bound on epsilon | Replay |
|---|---|---|
| As shipped, 2,000 fits for each dataset | 0.00 | Passes |
| Noise divided by 100; no row bound | 2.57; 2.57, the most that 100 fits can show | |
| The gradient's sensitivity divided by 30 | 2.36 | Fails |
| No clipping of the features | 0.00 | Fails |

The attack missed the last fault, which raises the planted patient's loss only to 1.18 of the budget. The replay is the
sharper tool.

The replay's check of its own power, that a planted patient moves every label model's gradient by over half of the
sensitivity, failed in one run at 0.479: the model fitted the planted rows too well. Each extreme patient is now planted
with both labels, and the limit is unchanged. The smallest movement in 18 further runs was 0.561.
