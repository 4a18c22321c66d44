# A survival table reversed the sign of an early risk

**Found by** the independent check of 0.7.0 (a model). Surgery killed 8% within two months and then halved the hazard. Its early risk ratio of 6.7 was 0.8 in the view.

**Cause.** The event's node read static features and time, but no product of them, so each column had one hazard ratio.

**Fix.** In a survival table, that node also reads up to 32 static features times ramps that end at time 1, 2, 4, 8 and so on. Where the events are too few,
the prior returns them to proportional hazards.

| Curves of time | Early hazard ratio in the test's view; the truth is 4.8 |
|---|---|
| None | 0.9 |
| Hats | 2.1: each has a fraction of the events, and is shrunk by itself |
| Hats three times as high | 4.0 |
| Ramps, of which one covers the whole early period | 4.2 |
| **Ramps 1.5 times as high, with the product limited to 2.5** | 5.2 |

**Cost.** Survival generators and models have format version 2, and course views are not refitted until the cluster has version 6. Tables with measurements
are unchanged: their event's node has hundreds of weights and 30% of the budget, and the products were not tried there.

**Tests.** `TestSurvivalKeepsAnEarlyRiskThatBecomesABenefit`, and `TestStoredSurvivalModelsKeepTheirRows` for the files of 0.7.0.
