# The table view's network: pairs first, then scores

[The previous network](table-consensus-network.md) passed over every publisher's rows for each candidate parent, about 6 CPU-seconds
at 60 publishers, so a recall could not be quick. It also lost accuracy on other columns: AUC .725 for age ≥ 65, against .750 from the published view.

All figures are for that target, on the tuning seed of the [simulated alliance](table-view-votes.md), with 0.3.0 generators.

## What limits the target

| Model, fitted to published rows | AUC | Fitted to real rows |
|---|---|---|
| Linear in normal scores | .741 | .749 |
| Additive, 8 bins | .742 | .756 |
| Additive, 16 bins | .746 | |
| The same, from covariances trimmed by 10% / 25% | .745 / .744 | |
| Gaussian copula of the numbers | .748 | .758 |
| LightGBM | .751 | .782 |

So the view needed 16 bins, light trimming and all parents at once, and even a lossless view would only just reach .750. The rest was the generator's:
it shrank weak correlations (age and heart rate: −.10 against −.17), which does not average out. It now releases a scatter matrix for that.

## Design

Publishers vote once on each pair of columns. The network is then fitted to those pairs on 40,000 of its own rows, so that stage
does not grow with the publishers. A vote keeps 512 KiB of rows for the counts. Storing each publisher's pair tables instead would take
as much space, and would need converting whenever the bins move.

A multinomial model over all parents was rejected on an estimate: about 5 CPU-seconds to fit, and a softmax for each cell when rendering.
A ridge regression on the same pairs needs no iteration, and renders as one sum and one table lookup.

| Step | AUC, by a cubic regression on the view (published rows: .7476) | Model |
|---|---|---|
| One score for a number's location, no other parents | .738 | 0.7 MB |
| Parents for what it misses, merged into the same 48 states | .742 | 1.0 MB |
| A second state machine for small residuals (`0ec298a`, removed in `5e10013`) | .742 to .744 | 3.6 to 8.3 MB |
| A second score for the spread, with a free slope | .718 to .729 | 1.3 MB |
| Its slope limited to 2 | .742 | 1.3 MB |
| **Numbers drawn late only if over 30% are missing, not 10%** | **.745** | 1.3 MB |
| The same with 12 bins | .744 | 1.0 MB |

Failures and wrong guesses:

- Merging states rounds away any effect smaller than their spacing. 200 states gained nothing.
- The second state machine fitted its factors to marginal residuals, which understate an effect wherever the first score predicts well.
- No slope reproduced the spread of diastolic pressure, so the search ran to its limit of 60, and the correlation with mean pressure fell from .81 to .31.
- Preferring the first parent's table whenever it held more information than the score cost .006 with LightGBM. It must now lead by 0.3 nats.
- A pair table says little about a spread that shows only given a strong parent: a test's correlation of .28 came out as .07.

## After the freeze

With the generator's scatter matrix, the published view rose to .771 on two other seeds, and the consensus view only to .752 to .756. So the network now
loses far more than the .003 that it was tuned to; the cause was not investigated. On disjoint small sites, against the 0.3.0 fit of the same batches,
LightGBM predicted four other columns better or equally (by up to .05), and two worse: Adult's relationship by .006, and stroke by .07, of which those generators know almost nothing.
