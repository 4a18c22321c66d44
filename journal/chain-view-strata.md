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
