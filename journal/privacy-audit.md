# Auditing the private fits

## The problem

Four fits, written separately, make hundreds of releases, and each release declares its own sensitivity. A wrong declaration gives plausible output and a correct-looking ledger. The prototypes had exactly this fault: three of them protected a row, not a patient.

## Options

| Check | Sees | Result |
|---|---|---|
| Recompute epsilon from the recorded noise, with OpenDP | Errors in composition and conversion | 120 fits; 0.97 to 0.9999998 of the charge. Blind to a wrong sensitivity. |
| Membership attack on the artifact | Anything, if it is gross | Bound 0.00 as shipped, with 2,000 fits a side. 1.62 to 2.57 with noise divided by 100, or with 900 rows unbounded. 6 minutes on two cores. |
| **Record a fit, then replay its outputs on a neighbor** | A wrong sensitivity, invalid parallel composition, and any value that bypasses the noise | Catches a factor of 2 in all four fits, deterministically, in 6 s |

All three are kept. The attack is weak for a reason: epsilon 1 at delta 1e-9 shifts a Gaussian by 0.17 standard deviations, and the likelihood ratio reaches e only six deviations out, where no feasible number of trials looks. Its 0.00 says little. The replay is nearly tight: the worst planted patient consumes 0.97 to 1.00 of the zCDP budget.

Replay requires that a fit be deterministic given its releases. Concurrent releases are matched by their position in the tree of accountants, not by time. Background patients have one row each, so that random row selection affects only the planted patient.

A build tag or package variable would have left a way to weaken the noise in the product's source. The hooks are a compiler overlay instead. Tests fix randomness with `testing/cryptotest`, so `dp` needs no seed either.

## Decisions inside `dp`

- **Large sigma.** The published acceptance step squares sigma, and the prototype's overflowed from about 2^26. Splitting the exponent into whole and fractional parts needs only 64-bit Bernoulli trials, and passes chi-square tests up to 2^56. Beyond that, a release ignores its input.
- **Parallel composition with many-row patients.** A patient's rows can fall into several classes, so classes are not disjoint sets of patients. But loss is quadratic in the fraction of the contribution, and Σf² ≤ 1. The replay's third planted patient has rows in every class, and confirms it.
- **Overspending panics.** An error could be ignored, and would invite fits that fail on some data. Shares depend only on released values, so an overspend is a bug.
- **Lazy eligibility.** The exponential mechanism asks about candidates in score order, which is private. A cache of answers is safe only if the predicate can only change from true to false; the table generator defines it that way, and a test compares cached with fresh answers.

## An attack that was too weak

Against the scan generator with noise divided by 100, two later runs bounded epsilon at only 1.04 and 0.32, so the positive control failed. The attack compared raw parameters, but the signs of loadings are arbitrary. With each class's weight, and its mean and variance along the planted image, five runs gave 2.36 to 2.57. The shipped code still gives 0.00.

## Figures that the manual gave for 0.4.0

### Independent accountant

`make audit-accounting` recomputes each fit's loss from its recorded noise, with OpenDP's privacy maps and its conversion to (epsilon, delta). The grid has 120 fits: both generators and both references, epsilon from 0.001 to 10, delta from 1e-12 to 1e-5, and 10 or 5,000 patients. About nine of them fit a label model. The recomputed epsilon is between 0.97 and 0.9999998 of the charged one.

### Replay

The accountant trusts each declared sensitivity. The replay audit checks them. It records a fit, adds one patient with 900 rows, and fits again while forcing the same noisy outputs. Every release must recur with the same noise scale, its input must move by no more than its sensitivity, and the artifact must be identical byte for byte. It uses three kinds of planted patient, five for label models, and row bounds of 1, 4 and 40, and is part of `make test`. It fails unless it reaches the table generator's label model and transport; one setting has three classes. A unit test with 128 columns and saturated logits moves a gradient by up to 0.999 of its sensitivity.

### Membership attack

`make audit-privacy` also fits many times with and without an extreme patient with 900 rows, at epsilon 1 and a row bound of 4. Half of the fits train a distinguisher. Its errors on the other half give a lower bound on epsilon, at 95% confidence.

| Fit | Replay: largest loss, as a fraction of the budget | Attack: as shipped | Noise divided by 100 | No row bound |
|---|---|---|---|---|
| Table generator | 0.91 to 1.00 | 0.00 | 2.57 | 2.57 |
| Label model | 0.83 to 0.86 | 0.00 | 2.57 | 2.57 |
| Table reference | 1.00 | 0.00 | 2.57 | 2.57 |
| Scan generator | 0.98 | 0.00 | 2.43 | 1.86 |
| Scan reference | 0.99 | 0.00 | 2.17 | 2.57 |

The attack's 1,000 patients are too few for a generator to fit a label model, so that model is also attacked alone, with the whole budget and fixed synthetic rows. The shipped code gets 2,000 fits for each dataset, and the table generator 100. Each fault gets 100, with which no bound can exceed 2.57. The attack detects only gross faults; the replay also detects a sensitivity that is halved, in all five fits. Faults are injected with a compiler overlay, so no binary has a switch for them.
