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
