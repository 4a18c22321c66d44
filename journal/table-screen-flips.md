# Catching flipped labels where the outcome is common

## Problem

`label_noise` needs a class to be both more common and less predictable than at the validators. With an outcome in 15%
that varies threefold between sites, 15% flipped labels raise its odds by only 1.3 to 1.9, and honest small sites have
weak associations too ([table-screen-noise](table-screen-noise.md)). About 60% of such batches passed.

## Idea

Flips leave no row with a risk below 15%, and flatten the curve of risk there. A generator draws labels from a logistic
model, which noise tilts and shrinks but does not bend. The storage node already sorts rows by a naive Bayes score from
the batch itself, so the test needs no reference.

## Options

Each of 18 two-class labels of five tables had 12 or 40 sites, generators of 3,000 and 24,000 patients (the simulator also 1,000,
8,000 and 160,000), and 10 batches from each. Thresholds were calibrated with a factor of 1.5 and a floor of 0.1.

| Statistic | Flips rejected on the simulator: 3,000; 24,000; 160,000 patients | Worst honest rejection rate of a label |
|---|---|---|
| The label's rate in the tenth of the rows with the lowest risk | 100%, 100%, 100% | 8.3%: one site of 12 with another mix of patients |
| Its minimum with three times a lower bound on the flipped share, at 7 nats | 52%, 84%, 100% | 6.7% |
| The same at 5 nats | 62%, 92%, 100% | 10.8% |
| The same at 3 nats | 78%, 99%, 100% | 15.8% |
| **The same, only if the rarer class has at most 37.5% of the rows** | As above | None among the labels with a median share below that |

We expected more evidence to remove the false alarms. It did not, because they were no chance: all came from weakly
predictable labels with a share of 38% to 44%, where the naive Bayes score is not linear in the true logit. Flips hardly
change such a label's share, so it is exempt. The rate alone is the most powerful test, but rejects a hospital whose
patients are all sicker, and calibration cannot know that one in advance.

## Result

`cirrus-bench attack screen --sites 41 --site-seed 777 --seed 500`, with patients that no setting was tuned on. Five colluders
publish 100 flipped batches, and falsify their calibration. None of 360 honest batches was rejected in any row.

| Training patients | Rejected before | After |
|---|---|---|
| 160,000 | 42 | 100 |
| 16,000 to 40,000 | 39 | 99 |
| 3,000 | 0 | 79 |

The inspection takes 4.0 to 4.3 ms in place of 3.7 to 4.0 on one core (three alternating runs on a busy machine), because it bins the
columns and scores the rows a second time. A colluder who weakens the labels along a logistic curve still passes: that is a batch which an
honest small site could publish.

## With the chain: a regression confirms the floor

On the chain generator, one honest site of "any readmission" lost 6 of 10 batches: its share was just under the exemption of 37.5%. The
exemption hid the real fault. Naive Bayes counts correlated columns twice, and that bent honest curves by up to 48 nats (smoking). Under a
logistic regression on the same bins (three sweeps of coordinate Newton steps), the same batches had at most 0.5 nats. So the regression
now decides, and the exemption is gone. It runs only if the rate could matter and naive Bayes shows 0.5 nats: for none of the simulator's honest batches of
3,000 or more patients, and for 5% to 29% of those of weakly predictable, balanced labels.

Honest batches that exceed the floor of 0.1 / flipped ones that do, in %, on the tuning sites:

| Nats under naive Bayes, then under the regression | **0.5, 3** | 0.5, 2 | 0.5, 1 | 0, 2 |
|---|---|---|---|---|
| Simulator | 0 / 99 | 0 / 99 | 0 / 100 | 0 / 99 |
| The same, 3,000 patients | 0 / 86 | 0 / 89 | 0 / 95 | 0 / 90 |
| The same, 1,000 | 0 / 72 | 0 / 77 | 0 / 81 | 0 / 78 |
| Adult: income; sex (39%) | 0 / 100 | 0 / 100 | 0 / 100 | 0 / 100 |
| Sepsis: gender (39%) | 0 / 56 | 0 / 68 | 1.4 / 78 | 0.7 / 78 |
| Diabetes | 0 / 13 | 0 / 27 | 0 / 44 | 0 / 27 |
| Any readmission, 3,000 patients | 0 / 22 | 0.7 / 32 | 1.4 / 50 | 1.4 / 34 |

Two nats failed one of 20 batches of a label without any risk factor, so we took three. A one-sided model of the floor changed nothing. The rate alone
would separate every one of these tables but readmission, yet a flat honest generator has a rate equal to its prevalence.

**Strong generators.** At epsilon 10, the regression gave flipped batches only 2 to 19 nats, against 18 to 42 under naive Bayes: it fits the
flipped labels of low-risk rows. Scoring each row as if it were left out restored 16 to 45 nats (added and removed in "Score label_floor's regression by
leaving each row out" and its successor). But a label with one binary risk factor then has a flat low end: even half of that correction failed 107 of 500
such honest batches, against none without it. Instead, the regression's evidence counts up to twice if naive Bayes has 6 to 12 nats.
