# A view that follows the present

## Problem

A site's vote mixes its newest three generators and its three costliest, by epsilon and signal. An outcome rose from 11%
to 38%, and after three such quarters the view said 26%. If the first generator covered a long history, its weight was
thousands of times the others', and the view stayed at 13%. A reversed association kept its old sign.

## Options

The figures are of real generators at epsilon 1 on a simulated table of 11 columns, with 30 sites, in one run. A quarter has
5,000 patients, a history 60,000, and a tiny refresh 1,500. The error is that of the label's log odds.

| Case | Before | Signs of the changes | Largest change, all coefficients | **Chosen** |
|---|---|---|---|---|
| Share of the outcome (38%), one quarter after its rise | 22% | 38% | 38% | 38% |
| The same after three quarters, with a history | 13% | 38% | 38% | 38% |
| Slope (−0.30, or −0.23 in a fresh view), three quarters after it reversed | 0.19 | 0.01 | −0.22 | −0.22 |
| The same, with a history | 0.30 | 0.28 | −0.24 | −0.24 |
| No drift: error with one generator; with six | 0.80; 0.74 | 0.80; 0.74 | 0.80; 0.75 | 0.80; 0.74 |
| No drift: error with a history (0.27), and three tiny refreshes | 0.28 | **0.64** | **0.48** | 0.28 |

- **A fixed decay by age** was not built for tables. To be within 3 points after three quarters it must keep under half of the
  weight for each refresh, so it would discard a history without any drift.
- **Signs of the changes** (the commit "Discount outdated generators by their shares and the agreement of signs") measured how
  much the publishers agree on all coefficients of a column. One reversed association vanished among the others, and a weak
  generator's shrinkage, which all publishers share, looked like drift.
- **The largest significant change** finds the one association. A change toward zero counts only beyond what the newer
  generator's lower weight explains. I expected that to be enough, but a tiny generator also fills empty tails and missing
  cells with noise, alike at every site. That moved its curves by up to 0.85, and its cumulative shares by 3 points.
- **The same on main effects only,** and for a number's shares only between its quartiles, passed every case above. It then failed
  on a live alliance of ten sites whose effects rotate by 90 degrees in ten years: in year seven, the view gave an AUC of 0.63,
  where real rows give 0.72. No one of 3,000 coefficients had changed by the 14 standard errors that so many tests need.
- **Chosen:** a label's effects are reduced to one slope for each number, and the angle between the two ages is tested too.
  Shrinkage changes no angle. With a rotation by 34 degrees, the error fell from 0.76 to 0.71, against 0.69 in a fresh view.

## The rule

For each age, each column's shares, each column's effects and each label's effects are compared apart, so a change of
prevalence discards no effect. The change is the winsorized mean over the publishers, less its error margin, and the weight
of that age falls by exp(−(change / tolerance)²). If at least 2c + 3 publishers have that age, colluders can move that
mean only within the honest range. It decides only the weights among one publisher's own generators, for which the card's
bound already allows.

## Since 0.8.0: an effect that weakens

A fall by up to half counted as shrinkage, and in a narrow table chance gave equal generators weights that differed by a factor of a million. Now:

- The signal ratio is r² / (1.1 − r²). A floor under 1 − r² did little, because the cells without an effect keep r² well below 1.
- A label's effect may shrink only by the square of the factor by which the other columns' effects do. Without such effects, the ratio of the votes' noise stands in.
  Raising the fixed half to 0.85 changed nothing, because the drift itself lowers the signal ratio.
- What remains after that and a margin of three standard errors counts twice. With the full margin for many tests, the case that showed the
  bug ended at 0.91 to 1.12 in three runs, for a true 0.97. Now it is 0.92 to 1.03 in five.

The table has one flag's log odds ratio, with 8 sites, real generators at epsilon 1, and two older generators of 50,000 patients before one of the same size.
The constants were tuned on five other worlds. The noise ratio and the smaller margin were added after these three had been seen, and moved none by more than 0.02.

| World | True, before and after | A fresh view | 0.7.0's rule | Now |
|---|---|---|---|---|
| 4 predictors | -1.3, -0.7 | -0.64 | -0.69 | -0.64 |
| 10 predictors | 1.5, 0.9 | 0.85 | 1.19 | 0.85 |
| Hardly another effect | 2.0, 1.3 | 1.29 | 1.97 | **1.95** |

Without drift, the error of the log odds rose by at most 0.017 in any of the eight worlds, with refreshes of 1,500 to 50,000 patients.

### The only effect

The ratio of the votes' noise was a poor stand-in. With eight publishers it is 0.8 by chance, and squared that excused a fall to 0.64. Shrinkage follows
the size of the noise, not its ratio. These are the parts of an effect that real generators kept without drift, at 30 sites, with the standard deviation *s* of the noise that they added to a logit:

| Patients, against 40,000 | A common flag | A flag in 1% | A number | A number, outcome in 1% to 2% |
|---|---|---|---|---|
| 10,000 | 0.94 (0.07) | 0.75 (0.09) | 0.82 (0.09) | 0.73 (0.16) |
| 4,000 | 0.96 (0.11) | 0.65 (0.11) | 0.73 (0.15) | 0.58 (0.19) |
| 400 | 0.75 (0.56) | 0.42 (0.28) | 0.25 (0.42) | 0.01 (0.33) |

- An effect may now shrink to 1 − 3*s*, where *s* omits two sampling errors of the difference of the variances.
- The other columns' effects excuse more only if they have shrunk significantly more.
- The fall of an effect that differs from zero needs three standard errors, not the seven or more for the number of effects.

I first chose 1 / (1 + 1.5*s*). With eight sites it followed most falls at 10,000 patients and harmed no world without drift. With 30 sites the margins
vanish, and a refresh of 400 patients replaced the history: a slope of 0.9 became 0.19.

Six other worlds, on which nothing was tuned, with 8 sites and generators of 40,000 patients, one run each:

| Other columns | True, before and after | A fresh view | The earlier rule | Now | A refresh of 10,000: earlier, now |
|---|---|---|---|---|---|
| 1 without effect | 1.1, 0.7 | 0.68 | 1.05 | 0.68 | 1.06, 0.87 |
| 5 with hardly any | 1.8, 1.1 | 1.07 | 1.37 | 1.07 | 1.71, 1.71 |
| 2 without | 0.6, 0.35 | 0.33 | 0.33 | 0.33 | 0.54, 0.28 |
| 7 predictors | -1.1, -0.6 | -0.68 | -0.98 | -0.68 | -1.06, -1.06 |
| 20 without | 1.4, 0.9 | 0.94 | 1.01 | 0.94 | 1.36, 1.36 |
| 3 predictors | 1.0, 0.6 | 0.57 | 0.57 | 0.57 | 0.45, 0.45 |

Without drift, those six and nine worlds of 30 sites had the same errors as before, with refreshes of 400 to 40,000 patients. In two of the eleven worlds for tuning, with 9 and 15
predictors, the view followed only part of a fall (to 1.04 and 0.90, for 0.9 and 0.7), and in one, a refresh of 400 patients raised the error from 0.118 to 0.131.

## What it misses

- Often a fall that only a much smaller refresh shows. One constant serves all effects, although a common flag shrinks far less than a number.
- A drift below the noise, and one in curves, interactions or patterns of missing cells alone.
- Shrinkage, not noise, is most of the error at small sites, so six generators gain little over one. With ten sites they lost
  (0.73 to 0.79), as before.
- Colluders can veto or force the discount of an age that at most c + 2 honest publishers have. With 15 publishers and c = 3, a rise
  from 25% to 42% at five of them gave a share of 23 to 33%, depending on the colluders' votes; at six, 31 to 35%. A higher quorum
  would only make the veto permanent.
- An outdated generator deviates from the new consensus: up to 5 of 180 were marked for review, against 1.

## Ten years on a live alliance

`make evaluate-ten-years`: ten sites, 40 refreshes of 10,000 patients, one run each. Both ended at a Rényi total of 6.83, and
a site's fit took 1.6 CPU s in year one and 1.5 in year nine with drift, and 1.4 in years one and ten without.

| | AUC of the last view | Of a fresh one | Outcome's share |
|---|---|---|---|
| With drift (seed 3) | 0.7300 | 0.7304 | 37.6% of 38% |
| Without (seed 4) | 0.8013; 0.8063 in year one | 0.8022 | 11.0% of 11% |

Each year has new test patients, so the second row shows no gain from refreshes, and no clear loss. The rise of the outcome
caused two failures. The input check refused it, because the other class fell by 30%; a majority class may now fall by 40%.
In the next run, `label_floor` rejected 2 of 1,314 batches, both in year ten, which ended the script. That year was published again after a
restart of the cluster, without a rejection. The probable cause is that a site calibrates once an hour, and these ten years took half an hour.

A third run (seed 7, with drift) needed no intervention: 0.8727 against 0.8727 fresh, and 38.6% of 38%. It timed the view's fits
on a busy machine. Each year's longest took 3.7, 3.0, 4.4, 8.4, 5.1, 3.1, 2.9, 1.9, 1.5 and 4.5 s. That is the machine's load and no trend: at most six
generators of a site vote. A site's fit took 2.6 CPU s in year one and 2.9 in year ten.

## Scans

A scan voter is trained on a mixture of rows, and depends on no other publisher, so it cannot measure common drift. Each
generator's part falls to 0.4 for as much later epsilon as it had itself. Three equal refreshes leave the older ones 6%.
