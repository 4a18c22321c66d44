# Privacy noise gets honest generators with two classes rejected

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Seven simulated sites of one population had 10,000 patients and six columns each. At epsilon 1, `label_range` or
`label_deficit` rejected the batches of 5 of 420 generators. None of 210 was rejected at epsilon 10, nor with seven other populations
of 10,000 or 200,000 patients. Those samples are too small to show a lower rate.

**Cause.** The generator invents the association. One batch had sepsis in 50 of its 65 rows without an age, although every record had
an age. Another had it in none of 630 rows without a heart rate, against 45 of 441 records. `computeRidgeFloor` limits
[the noise in a rare value](generator-noise-in-a-rare-value.md) only with more than two classes.

**Fix.** None yet.

**Test.** `TestGeneratorNoiseWithTwoClassesPasses` is expected to fail.
