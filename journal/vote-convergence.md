# Convergence of a vote's chain

**Problem.** A vote took 11 Newton steps, with a Hessian from evenly spaced rows. On categories it stopped short of the optimum, and
shrinkage does not average out over publishers.

**Method.** The reference is, for each column, the best of 50 or more steps with a Hessian of 20,000 rows. The *gap* is the log posterior
that the vote lacks, in nats a row. *Size* is the regression of its weights on the reference's. Adult, Diabetes and the labs were used for
tuning, and the other two were not. Times are the chain's, on one core of a busy machine with AVX2, as the worst of three alternating runs.

| Table, rows | Gap of categories; numbers, before | After | Size, before | After | CPU s, before | After |
|---|---|---|---|---|---|---|
| Adult, 20,000 | 0.0181; 0.0244 | 0.0000; 0.0022 | 96.2% | 99.6% | 0.67 | 0.64 |
| Adult, 48,000 | 0.0288; 0.0236 | 0.0001; 0.0018 | 93.9% | 98.8% | 0.76 | 1.05 |
| Diabetes, 20,000 | 0.0051; 0.0098 | 0.0001; 0.0003 | 96.0% | 99.2% | 0.81 | 0.83 |
| Diabetes, 102,000 | 0.0095; 0.0144 | 0.0003; 0.0002 | 89.3% | 96.7% | 1.17 | 1.60 |
| Labs, 20,000 | 0.0000; 0.0039 | 0.0000; 0.0027 | 98.0% | 98.5% | 0.75 | 0.75 |
| Sepsis, 20,000 | 0.0000; 0.0138 | 0.0002; 0.0023 | 98.7% | 98.6% | 1.16 | 0.95 |
| BRFSS, 200,000 | 0.0000; 0.0005 | 0.0000; 0.0000 | 97.8% | 99.4% | 0.61 | 0.85 |

## Causes

Each row removes one change from the result, on 48,000 Adult rows, when there were three steps on all rows.

| Without | Gap | Cause |
|---|---|---|
| Nothing | 0.0003; 0.0034 | |
| Hessian rows drawn by squared leverage | 0.0103; 0.0228 | A uniform sample misses the rare values, so their weights have no curvature, and take up the whole step's length. |
| Damping by each weight's own gradient | 0.0144; 0.0060 | A rare class's loss is exponential in its logit. A factor of 3 or 6 in place of 1 left the classes' weights 6% or 16% short. |
| One step for a number's location and scale | 0.0002; 0.0103 | If most cells share one level, either node explains them, and separate steps oscillate. The joint step takes about a fifth more time. |
| Another Hessian sample at each step | 0.0003; 0.0034 | It gained only on Diabetes: 0.0007 to 0.0003. |

A scale's residual is also zero where it points beyond the scale's limits. Without that, the weights of a number that a category decides
drifted without end: the numbers' gap on 20,000 rows was 0.0099, against 0.0029.

## What failed

- Less damping, longer steps or more conjugate gradient iterations alone made Adult no better, and some ten times worse.
- A last gradient that only reverts overshoots cut the worst gap from 0.069 to 0.015, but is not needed with the gradient's damping.
- Drawing the early gradients by leverage too gained little, for a second kind of weights.
- Wrong guess: that [the weights were 12% short](vote-speed.md) on 20,000 Adult rows. Long runs of the old optimizer are no reference, because their
  scales drift: by that measure the old vote seemed 24% short after 40 steps, and 38% after 80.

## What is left

The scale weights of a number that is nearly constant or nearly decided, such as a capital gain, still have only half to nine tenths of
the reference's size. The likelihood is almost flat there: all numbers together lack under 0.003 nats a row.

The private fit and the courses use none of these changes, and their results are the same as before. The view's
usefulness and the colluders' shifts were not measured again.
