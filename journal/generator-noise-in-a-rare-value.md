# Privacy noise in a rare value gets honest generators rejected

**Found by** an independent tester (a model).

**Symptom.** With labels of several classes, mostly `label_range` rejects honest batches. Of 120 each, on the same generators:

| Label | Now | 0.5.0 |
|---|---|---|
| Adult relationship | 48 | 51 |
| Diabetes insulin | 21 | 22 |
| Adult occupation | 11 | 29 |
| Diabetes admission type | 8 | 17 |
| BRFSS general health | 1 | 3 |

**Cause.** Either a rare value really decides the label, or the generator's label model invents that. In Adult, 2% of widowed
people are `Own-child`, but one generator gave 289 of 289.

**Still open.** No fix was tried. `TestGeneratorNoiseInARareValuePasses` is expected to fail.
