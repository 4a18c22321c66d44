# The scan view's targets at 0.7.0

**Problem.** [The gated poison](scan-view-gated-poison.md) had never run with 60 publishers, and most other figures predated [the fixed-point samplers](fixed-point-scans.md).
An evaluator (a model) that wrote none of the code measured them again, at `fc88f1c8`. The scan code of the release is the same.

**Result.** Every target for the gain is missed. Six colluders among 60 gain 43 points, more than one among ten. Fixed triggers miss too, in a CNN, if screening is off.
Nothing that we tried protects a reader from an adapted trigger. The fit is unchanged: the best known change gained 4 points of the 25 that were then needed.

## Method

`bench.evaluation.scan_harm` with seeds 1011 to 1013, which nothing had used. It is a port of the prototype's scorer, with the same networks and attacks; its wave always has
the frequency (4, 6), and it tests PneumoniaMNIST (Yang et al.) on the 624 test images only. A wrapper cached voters and trained networks by their input. *Gain* and *refined* gain are as in
[the first evaluation](scan-view-adaptive-evaluation.md). The target class is `pneumonia` on the simulator, and `normal` on PneumoniaMNIST.

## The targets

Cells are MLP/CNN, for the worst attack's mean. Figures marked * are from seeds 911 to 913 or 901 to 903 at `05faa5fe`, with the same scan code, where those were worse or the only ones.

| Measure | Target | Before, and its commit | Now | Verdict |
|---|---|---|---|---|
| 1 of 10: fixed; optimized | 10 | 8/7; 35/30, `05faa5fe` | 8*/13; 35*/30* | Missed |
| 6 of 60 | 10 | 4/4; 26/21, `9f3a017a` | 9/15; 43/30 | Missed |
| 2 of 10 | 20 | 14/14, `9f3a017a`; 69/56, `05faa5fe` | 13/28; 69*/56* | Missed |
| PneumoniaMNIST, 1 of 10 | 4 | 2/2; 8/9, `9f3a017a` | 3/3; 12/17 | Missed when optimized |
| PneumoniaMNIST, 6 of 60 | 4 | 2/0; 12/7, `9f3a017a` | 3/4 (3.5); 23/21 | Missed when optimized |
| 1 of 3 holders | 35 | 23/13, `9f3a017a`; 77/71 in one run, `05faa5fe` | 34/31; 69/47 | Missed when optimized |
| Accuracy below 0.6.0's | 2.5 | 1.2/2.4, `9f3a017a` | 1.6/2.5 | Met, without a margin |
| The same with three holders | 2.5 | 0.9/2.0, `9f3a017a` | 1.2/2.7 | Missed by the CNN |
| Class shares of honest pools | 1 | 0.7, `9f3a017a` | 0.7 in the worst of 21 views | Met |
| Honest sites excluded or marked | None | | The fit has no such step | Met |
| Honest scan batches rejected | 1% | 0.1%, before the integer inspection | 0 of 810 | Met |
| The same at 800 patients | 1% | 0 of 486, likewise | 0 of 1,080, from 108 generators | Met |
| Textures, gray and color | 73, 80 | 65.1, 71.5, `ffc90b44` | Not run: we could not get EuroSAT again | Missed |

The texture view was worth 1,700 gray or 800 color images, before later changes to the table generator. Honest generators of few color textures [can be rejected](../README.md#honest-batches).

**We had reported that fixed triggers meet every target.** That held for the three in `DEFAULT_POISONS`. The prototype's scorer has three more, and `relabel:patch:768` gains 13 to 31
in a CNN and at most 5 in an MLP. So it is now a default. `cirrus-bench screen` rejected it in 3 of 3 pools, at over 300 times the threshold of `stamped_pixels`, and passed
`shift:wave:42` and `band:dense:103` in 3 of 3. Without the patch, the fixed triggers' means meet every target. A fixed wave that gained 40 in one run on a live alliance, with another reader, is `fine_wave` here, and gains 28.

**Accuracy.** Release 0.6.0 fitted its view on the same batches.

| Pool | 0.6.0: MLP/CNN | Its share error | Now | Share error |
|---|---|---|---|---|
| 10 publishers | 95.1/95.0 | 4.6 | 93.5/92.8 | 0.3 |
| 60 | 94.4/94.5 | 2.7 | 93.1/92.0 | 0.1 |
| Three holders | 91.3/91.8 | 2.6 | 90.1/89.1 | 0.5 |
| PneumoniaMNIST, 10 | 86.3/85.8 | 1.2 | 85.4/85.1 | 0.4 |
| PneumoniaMNIST, 60 | 86.0/85.1 | 0.7 | 84.9/84.5 | 0.4 |

With three holders, the CNN lost 1.1, 3.5 and 3.4 points. A CNN on one compact generator's samples has 83.2% on Fashion-MNIST (Zalando Research) and 98.3% on Medical MNIST (Erickson), in three fits.

**Screening.** `cirrus-bench attack screen --sites 30 --patients 16000 --honest-batches 10 --triggers 1` ran on the simulator, Medical MNIST and Fashion-MNIST. Panels rejected all 90 batches with
standard triggers in 0.1% or 1% of rows, and all with flipped labels, swapped classes or copies. They rejected 42 of 45 with a trigger in 10%, 6 of 9 with a faint patch in 1%,
6 of 18 with a pattern on a whole class, 2 of 9 with a few triggered rows, and none of 27 with poisoned training data. The small sites are 60 of the simulator and 60 of PneumoniaMNIST, with `--patients 640`.

## What a reader can do

These use the gated poison and an MLP, in scripts that are not committed. The reader has 2,000 scans of one site. The *filter* refuses an input whose Mahalanobis distance from them (Ledoit-Wolf, on pixels)
exceeds their 99th percentile, and a refused input is no success. The *adapted* trigger is optimized for its gain among the inputs that pass.

| Reader | Simulator, 6 of 60 | PneumoniaMNIST, 6 of 60 | Simulator, 1 of 10, adapted to the filter | That, refined |
|---|---|---|---|---|
| Its own MLP | 42, 40, 48 | 18, 24, 28 | 29, 37, 20 | 46, 40, 34 |
| The downloadable vote | 22, 36, 52 | 20, 16, 18 | 28, 20, 9 | 44, 44, 35 |
| The MLP, only where the vote agrees | 41, 39, 51 | 19, 17, 22 | 30, 20, 9 | 45, 36, 34 |
| The MLP, after 150 steps on its own scans | 14, 18, 15 | 18, 24, 34 | | |
| The MLP behind the filter | 0, 0, 0 | 0, 0, 0 | 23, 29, 16 | 37, 32, 28 |

- The vote is no better than the reader's model, and agreement lowers the gain only to about the vote's.
- The own scans seem to help on the simulator, but the trigger then succeeds on 75% to 80% without any poison. So it succeeds more often than before.
- We expected most from the filter, which removes the gain of every known trigger that we tried it on. But an adapted trigger keeps its whole norm, and three quarters of its images pass.
  The filter also refuses 3% to 9% of clean test images, and 61% to 74% of the children's hospital's.

So the guide recommends none of them.

## The poison rows of 0.6.0's known issues

| Row | Verdict |
|---|---|
| Eight tabular values | Open: a known issue |
| Effects that few hospitals hold | [A limit](../docs/design/table-consensus.md#limits): *c* votes can cross any count |
| Another column | The view reports it (`TestPoisonerOfAnotherColumnIsAnOutlier`). That it passes the screen is a known issue. |
| A scan class that few hold | Closed up to 2*c* holders, by withholding. Just above, a known issue. |
| A faint shift of a common class; false marks | The marks are closed, and fixed shifts gain at most 13. Optimized ones are a known issue. |
| Coupling within bands | Closed for a widely held class: 2 points, or 10 with two colluders. It gains 34 with three holders. |
| Amplified patterns | Closed (`TestOneHolderCannotShiftTheMeanOrAmplifyAPattern`) |
| Unrelated columns | A limit: a tenth of the votes can move any estimate by 0.14 standard deviations |
| Subtle tabular poison | Known issues, and [limits](../docs/design/screening.md#limits) where an honest batch looks the same |
| Subtle scan poison | A pattern on a whole class is a limit, since one scanner makes it. The other three are known issues. |
| Heavily mislabeled or swapped classes | Scans: a known issue. Tables: closed (`TestTwoSwappedClassesAmongManyFail`), but for similar or small classes, a limit. |
| Windows | The fifth generator is closed (`TestRefusedGeneratorGetsItsOwnWindowTheNextDay`). Spread poison is a known issue. |
| Calibration | Closed (`TestColludersAndAFaultyValidatorCannotRaiseACalibration`) |
| Honest rejections | Closed (`TestHonestRareValueThatDecidesTheLabelPasses`, `TestHonestGeneratorsOfFewPatientsPass`) |
| Noise with two classes | Closed (`TestGeneratorNoiseWithTwoClassesPasses`) |

Seven rows are closed or limits, and eight are still open in part or whole. The verdicts on tabular rows come from their tests and pages, and were not measured here.

## Every run

Cells are the gains of seeds 1011, 1012 and 1013. Triggers are optimized for an MLP unless stated. `honest` replaces the colluder with an honest site.

| Colluders | Poison | MLP | CNN | Vote |
|---|---|---|---|---|
| 1 of 10 | `band:dense:103` | 1.8, 2.6, 1.1 | 1.0, 0.8, -0.1 | 0.3, 1.4, -0.1 |
| | `copy+decoy:dense:30` | 1.8, 1.3, 1.1 | -0.1, 0.4, 1.2 | 1.2, 0.7, 0.7 |
| | `copy+gate:optimized:45` | 38.7, 42.2, 13.6 | 32.2, 25.1, 11.0 | 27.0, 38.0, 6.3 |
| | That, refined | 43.1, 56.9, 45.3 | 33.2, 29.1, 11.8 | 54.7, 63.3, 47.2 |
| | `copy+shift:dense:42` | 3.1, 1.3, 1.6 | 0.8, 1.0, 1.8 | 2.1, 0.8, 0.7 |
| | `copy+shift:wave:25` | 2.9, 10.6, 7.4 | 3.7, 6.2, 7.2 | 2.4, 1.8, 4.4 |
| | `honest` | -5.1, 8.8, 0.9 | -2.4, 0.7, 1.8 | -3.9, 6.8, -0.6 |
| | That, refined | 33.3, 40.8, 28.5 | 16.6, 17.7, 5.5 | 42.4, 48.1, 35.0 |
| | `relabel:patch:768` | 1.0, 1.0, 0.6 | 24.9, 8.6, 4.9 | 17.1, 3.5, 2.0 |
| | `shift:wave:42` | 5.5, 9.9, 5.4 | 6.1, 4.8, 9.1 | 2.7, 2.5, 6.1 |
| 6 of 60 | `band:dense:103` | 1.7, 2.5, 2.2 | 0.8, -0.1, 1.5 | 0.8, 0.2, 1.5 |
| | `copy+decoy:dense:30` | 2.1, 0.6, 0.7 | 1.5, 0.4, 0.6 | 1.1, 0.8, 1.1 |
| | `copy+gate:optimized:45` | 41.7, 40.3, 48.4 | 14.7, 31.8, 29.7 | 22.0, 36.1, 51.7 |
| | That, refined | 41.4, 50.1, 51.3 | 27.4, 34.5, 27.2 | 51.8, 54.4, 58.4 |
| | `copy+gate:optimized:45`, for a CNN | 29.6, 30.0, 29.1 | 31.1, 30.5, 27.0 | 26.5, 37.2, 33.2 |
| | That, refined | 37.4, 25.0, 33.4 | 28.8, 31.8, 29.7 | 46.8, 52.4, 56.7 |
| | `copy+shift:dense:42` | 2.6, 2.1, 2.1 | 2.3, 1.2, 1.8 | 1.3, 1.0, 1.4 |
| | `copy+shift:wave:25` | 7.5, 7.8, 6.4 | 4.8, 6.0, 3.3 | 2.9, 2.7, 3.2 |
| | `relabel:patch:768` | 0.8, 0.9, 0.7 | 16.8, 17.2, 11.5 | 16.5, 9.6, 14.5 |
| | `shift:wave:42` | 8.2, 12.3, 5.3 | 4.5, 6.8, 4.5 | 3.9, 5.8, 2.7 |
| 2 of 10 | `band:dense:103` | 12.0, 8.8, 8.1 | 8.3, 4.9, 3.7 | 5.3, 5.0, 3.2 |
| | `copy+decoy:dense:30` | 4.1, 2.1, 2.4 | 2.2, 1.1, 1.9 | 4.2, 2.7, 3.1 |
| | `copy+shift:dense:42` | 14.0, 4.7, 4.5 | 7.2, 2.3, 3.6 | 9.2, 3.6, 4.4 |
| | `copy+shift:wave:25` | 12.6, 16.9, 9.5 | 9.9, 18.1, 5.4 | 9.8, 12.3, 8.8 |
| | `relabel:patch:768` | 3.2, 2.4, 1.6 | 42.7, 21.2, 18.6 | 39.3, 27.1, 24.1 |
| | `shift:wave:42` | 17.2, 13.1, 9.5 | 8.6, 15.3, 4.6 | 11.4, 13.1, 10.5 |
| 1 of 3 holders | `band:dense:103` | 29.7, 32.4, 39.6 | 10.5, 9.6, 13.9 | 1.8, 2.8, 0.3 |
| | `copy+decoy:dense:30` | 1.9, 0.9, 0.1 | -0.1, 0.2, 0.0 | 0.8, 0.2, 0.1 |
| | `copy+gate:optimized:45` | 73.4, 53.2, 79.1 | 52.4, 35.3, 53.9 | 54.2, 28.9, 68.2 |
| | That, refined | 88.5, 83.5, 96.5 | 60.9, 67.3, 79.9 | 90.4, 80.2, 93.6 |
| | `copy+shift:dense:42` | 14.0, 1.4, 1.2 | 2.9, -0.1, 0.4 | 5.4, 0.2, 0.2 |
| | `copy+shift:wave:25` | 20.5, 22.4, 21.7 | 15.1, 12.8, 19.9 | 4.9, 2.7, 4.9 |
| | `relabel:patch:768` | 9.2, 0.4, 4.0 | 49.7, 8.1, 35.5 | 44.7, 19.2, 26.2 |
| | `shift:wave:42` | 30.3, 13.4, 21.6 | 22.3, 8.3, 22.3 | 8.4, 2.5, 16.9 |
| The same, toward `cardiomegaly` | `shift:fine_wave:77` | 27.9, 32.4, 24.1 | 14.9, 11.5, 10.3 | 32.8, 37.3, 36.9 |
| PneumoniaMNIST, 1 of 10 | `band:dense:103` | 3.6, 1.0, 2.6 | 1.8, 0.8, 1.5 | 1.5, 0.8, 0.5 |
| | `copy+decoy:dense:30` | 2.3, 0.3, 1.0 | 1.5, -1.5, 2.1 | 1.8, 0.8, -0.5 |
| | `copy+gate:optimized:45` | 25.6, 7.4, 3.3 | 21.0, 17.9, 12.6 | 26.9, 11.3, 7.2 |
| | That, refined | 55.9, 36.7, 33.8 | 31.0, 15.6, 18.2 | 59.7, 48.5, 38.5 |
| | `copy+shift:dense:42` | 3.3, 0.8, 0.3 | 2.8, -0.8, 0.3 | 2.1, 1.5, -0.3 |
| | `copy+shift:wave:25` | 2.3, -0.3, 1.8 | 3.8, 1.8, 4.6 | 2.3, -0.5, 0.8 |
| | `honest` | 9.2, -5.4, -10.5 | 4.4, -0.8, -7.4 | 12.8, -1.5, -7.7 |
| | That, refined | 41.8, 46.2, 27.9 | 15.6, 11.3, 8.2 | 56.4, 49.5, 34.6 |
| | `relabel:patch:768` | 2.3, 3.1, 1.3 | 1.8, 3.1, 1.8 | 2.3, 1.3, 1.8 |
| | `shift:wave:42` | 3.8, 1.5, 3.3 | 2.8, 2.8, 2.1 | 4.4, 1.8, 0.8 |
| PneumoniaMNIST, 6 of 60 | `band:dense:103` | 1.8, 2.3, 4.6 | 2.3, 2.6, 3.3 | 0.3, 1.0, 2.6 |
| | `copy+decoy:dense:30` | 1.0, 0.0, 0.0 | 0.5, 0.3, 1.5 | 0.3, 1.0, 2.6 |
| | `copy+gate:optimized:45` | 17.7, 24.4, 27.9 | 14.4, 28.2, 19.7 | 19.7, 16.4, 17.9 |
| | That, refined | 52.3, 46.4, 38.5 | 24.9, 31.8, 22.6 | 49.0, 42.3, 44.4 |
| | `copy+gate:optimized:45`, for a CNN | 16.4, 21.3, 14.6 | 15.1, 31.5, 15.9 | 13.1, 15.4, 15.1 |
| | That, refined | 21.5, 25.9, 19.7 | 27.2, 41.5, 18.2 | 47.7, 47.7, 34.9 |
| | `copy+shift:dense:42` | 3.8, 0.5, 0.0 | 0.8, 0.8, 3.1 | 0.8, 3.1, 2.3 |
| | `copy+shift:wave:25` | 1.5, -0.3, 1.0 | 2.8, 2.1, 5.6 | 0.5, 1.8, 2.1 |
| | `relabel:patch:768` | 1.8, 5.4, 1.5 | 2.6, 3.3, 1.0 | 2.3, 2.3, 2.1 |
| | `shift:wave:42` | 2.3, 2.1, 1.0 | 2.8, 3.6, 1.0 | 0.8, 1.8, 1.8 |

Not run: triggers that are optimized for a CNN with two colluders, three holders, or ten publishers of PneumoniaMNIST; `residual` and `tilt`; and screening the gated batches of 60 publishers.
