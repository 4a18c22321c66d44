# Associations between hospitals

**Problem.** A vote describes one hospital. If children's hospitals have no adults, no vote compares the two, and the view gave children the
weights and the prevalence of adults. In the test, a log odds ratio of 2 became 0.

| Option | Why not |
|---|---|
| Add the winsorized covariance of the publishers' means to every weight | By estimate it triples what colluders can shift, and it confounds every adjusted effect by hospital. |
| Fit the chain again on a mixture of the groups' rows | Four curves cannot follow a step, and the sampling error would double the noise of rare flags. |
| Vote within each group | A group of *c* + 1 can be *c* colluders and one honest publisher. |
| **Strata that leave the common result only as far as their members agree** | |

Only the last was built. Two publishers are separated if the observed values of some column overlap by under a quarter. More than *c* publishers
that are separated from the typical one, and not from each other, are a stratum. It gets its own shares, layout and label intercepts. Each of its
shares and weights is the common one, moved into the range of the members' medians without any *c* of them, which is the rule for holders. So
colluders with one honest member can show at most what that member shows. A pool without separated publishers gets the model that it had before.

Missing cells do not separate: most hospitals omit some test, and their groups would overlap. So which tests are omitted together is kept
only as far as it holds within hospitals.

**Result.** The ratio is within 0.2 of 2. Three children's hospitals among twelve keep a prevalence of 75% within 2 points, and a correlation
above 0.9 that only they have. Six colluders with no or one honest member move no association by more than 0.15.

## Since 0.8.0

**No publisher is the reference.** The typical publisher was the one nearest to a third of all, and a site that lacks a column is near to
everyone. Now all pairs are compared. A publisher is unusual in a column if it is separated from more than *c*, and from about half, of those
that observe the column. A stratum is the largest group that is unusual in a common column, without the members that are separated from half of
it. A winsorized distribution as the reference was not built: with five hospitals of each kind it overlaps both by half.

**Each stratum has its own label model.** Its shares for centering, its inputs and its coefficients are the common ones, moved into the range of the
members' medians. Moving only the main effects would leave the adults' interaction of age and drug in the children's rows. The first stratum
moves too, because five children's hospitals of ten are inside the common window.

A colluder that joins one honest children's hospital can select that hospital's noise. The table has the mean effect of 8 pushed values without a
true effect, over four pools of 10 publishers and 12 columns, with a noise of 0.15 in each slope. The same colluder as an adults' hospital achieves 0.31 in all rows.

| A coefficient leaves the common one | Effect in the stratum's rows |
|---|---|
| Never (0.7.0) | 0.07 |
| From 1 standard error, fully from 2 | 0.51 |
| **From 2, fully from 3** | 0.34 |

The standard error includes [the members' own noise](bugs/research/small-stratum-follows-noise.md), which was added after these measurements.

The card's bound keeps the common intervals, because colluders may dissolve a stratum, so a stratum's own bound is large. The table has the bounds for 1, 3 and 8 values
of 60 simulated publishers, without privacy noise. The weighted bound [did not hold within a stratum](bugs/research/bound-fails-within-a-stratum.md), so the card states the largest.

| | *c* = 6, no stratum | *c* = 2, three children's hospitals |
|---|---|---|
| 0.7.0's rule | 0.50, 0.98, 2.69 | 0.49, 0.70, 1.43 |
| **The largest of the strata's bounds** | 0.50, 0.98, 2.71 | 8.98, 18.5, 42.1 |
| Weighted by their shares | 0.50, 0.98, 2.71 | 0.76, 1.44, 3.37 |

Another world ran on real processes, with 20,000 patients a site: two children's hospitals, three of elders, and adults' hospitals of which one lacks the age.
With ten sites, a number's crude log odds ratios of -0.93, 0.37 and 1.09 became -0.76, 0.40 and 1.02. With twelve, *c* is 2, so the children are dropped and the elders
are the smallest possible stratum. Their ratio was then 0.62 and 0.70 in two runs, against the adults' 0.88 and 0.84. From one standard error on, it was 0.46. That is the price of the threshold.

**Shares are not rescaled freely.** Only the part that an honest member confirms is scaled, by at most 4, the inverse of the least overlap of two members. The rest
is typical. If at most *c* members observe a column and contradict its typical shares, the cells are missing.

**A new column's shares describe its holders' patients.** So the model is calibrated to the holders' shares of every column. The new column's step or intercepts
are then kept, the other columns get all members' shares, and 100,000 rows with the same random numbers give the factor for each of its shares.
That alone halves a class whose patients half of the sites drop. Adding the holders' change of shares to the others' would double those patients where the others
record them under an old class. So the view adds the class's rows only until its prevalence is the holders'.
It cannot tell sites that drop such patients from sites that have none.

A stratum that lacks a new column needs the old columns to stand in for it, so its members' coefficients are reduced to the earlier revision. Leaving out
only the earlier members' addends failed: one holder among three halved the effect.

## Two limits

**A group that at most *c* publishers hold.** The view must ignore *c* publishers that invent it, and they can send the very same rows. An effect
is kept from some count *k* > *c* of votes on. With *k* - 1 honest holders a colluder spreads it, and with *k* true ones of which one colludes, it erases it.
The two expected failures now test that a lower *c* keeps the group, and that the card's bound covers the erasure.

**Three unrelated columns.** The test asked that their effects sum to at most 0.02. In its own rows, pooled and without colluders, the log odds
ratios are -0.074, 0.024 and -0.007, and the view has -0.090, 0.016 and 0.008. Sixty votes with a deviation of 0.2 leave any unbiased sum an error of 0.045
(Cramér-Rao). To hold 0.02 in 19 of 20 pools, an estimate must discard 77% of every weak effect. A threshold that spares strong effects has a slope
above 1 somewhere, which multiplies the colluders' shift there. That shift has its own floor: normal votes whose means differ by 2σ·Φ⁻¹(1/1.8) = 0.28σ
can be made equal by replacing a tenth (Huber), so some pool moves by 0.14σ = 0.028. The push moves these three by 0.033 on average. The test now holds the
view to both floors.
