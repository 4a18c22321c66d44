# The view as a voted chain

**Problem.** For columns other than the label, the view was worse than one hospital's own rows, and poison aimed at them was neither
measured nor reported. The network averaged pairs of columns without only the *c* most extreme publishers.

## Design

- **A vote stays independent of the pool,** so it stays cached. The prototype fitted every vote in the pool's basis, which would repeat all of
  them whenever a share changed. Here each vote uses its own shares, and a small regression for each column converts it. A vote takes 3.5 s in
  place of 1.4 for 200,000 rows of 37 columns.
- **A publisher that lacks a value abstains,** by the label's rule for holders. Without that, a test that a third of the sites record would lose
  its associations.
- **The shift is a search.** A proof would need intervals for the basis too. Its intervals replace *c* votes of evenly spaced ranks. The label's
  bound replaces the worst *c* for each weight, which moves a window about twice as far, so the two figures are not comparable.

## Default or strict

Both were fitted on one pool of a held-out seed: 60 simulated sites of 200,000 patients, with 6 colluders.

| View | Mean AUC over 37 columns | Searched shift of 8 values: median column; worst |
|---|---|---|
| Flags before numbers, weights not shrunk (8b1214c4) | 0.715 | 1.24; 2.95 |
| **Flags last, weights shrunk like the label's pairs** | 0.718 | 1.29; 2.52 |

The prototype's default view had the better AUC and a shift of 8.9. Neither repeated here, perhaps because the generator too draws flags last.
The AUCs differ only on rare flags, whose scores are noisy. Shrinking twice as far cost the BRFSS coefficients 5 points of their size, and raised
their error at large sites from 0.037 to 0.041.

## Results

Seed 11 tuned the settings. A column's AUC is LightGBM's, trained on 300,000 rows of the view, and tested at 20 sites that are not among the
two whose own rows it is compared with. These pools predate the fix of the [bias in rare pairs](chain-generator.md#a-bias-in-rare-pairs) and the
last limits on an outcome's noise, and were not generated again. Seed 11's also had the ridge floor for two classes.

| Simulated alliance | Seed 11 | 12 | 13 |
|---|---|---|---|
| Mean AUC minus own rows': the network, in generator and view | −0.010 | −0.016 | |
| The chain's view of those generators | −0.009 | | |
| The chain in both | +0.001 | −0.007 | −0.013 |
| The same without the 8 rare flags | +0.006 | −0.003 | −0.004 |
| The label's AUC at other hospitals: the network | | 0.7986 | |
| The chain; one site's rows | | 0.7986; 0.7978 | 0.7880; 0.7874 |
| Kept of a rare effect: the network | | 0.92 | |
| The chain | | 0.94 | 0.88 |
| Searched shift of 8 values, worst column | 2.3 | 2.5 | |

| BRFSS | The network, split 11 | The chain, splits 12 to 14 | With the fix of that bias |
|---|---|---|---|
| 60 sites of 4,300: mean AUC | 0.615 | 0.708, 0.707, 0.707 | 0.710, 0.711, 0.711 |
| Size kept by 32 adjusted log odds | 41% | 73%, 66%, 66% | 68%, 65%, 67% |
| Ten sites of 200,000: their mean error | 0.128 | 0.038, 0.033, 0.038 | 0.035, 0.034, 0.036 |
| Their largest error | 0.41 | 0.16, 0.11, 0.24 | 0.18, 0.13, 0.13 |

The adaptive attack on the label shifted eight values by 1.16 and 1.37 on seed 12, in the two directions.

**Two targets were missed.**

- The mean AUC should be within 0.005 of own rows. Most of the gap is the flags in 0.05% to 2% of patients. A site limits the noise in such a node,
  which has 200 weights, by shrinking all of them, and shrinkage does not average out. Not tried: letting a rare flag read only each number's first
  curve, and scaling its residual further at large sites.
- The largest error should be at most 0.15, and one run of three exceeds it. It belongs to a pair of values that about 65 patients at each site have. By my estimate the privacy
  noise alone leaves 0.09 there.

## Deviations

The first version marked 46 of 60 honest small sites that had the old generator, each for one noisy pair. Dividing by the median generator's largest
score, and skipping values that a generator barely has, left at most one of 60 in the pools of large sites. The floor for rare pairs was then tripled.

## What it lost

An association that exists only between hospitals is in no vote. The network pooled pairs, and kept it.

## Several outcomes

Each category is the label of a projection of the table, so the label's model, bound and checks run unchanged. A number is the chain's last node, and a
table gives its mean. It has no interactions. For screening, a number becomes three classes. `label_noise` then failed 4 of 60 honest batches, although
those classes have a fixed prevalence, so numbers skip the checks of prevalence. Afterwards one validator in 25 still failed `label_signal`, on a table
of four columns, but never two of a panel of five in 150 batches.
