# Privacy noise gets honest generators with two classes rejected

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Seven simulated sites of one population had 10,000 patients and six columns each. At epsilon 1, `label_range` or
`label_deficit` rejected the batches of 5 of 420 generators. None of 210 was rejected at epsilon 10, nor with seven other populations
of 10,000 or 200,000 patients. Those samples are too small to show a lower rate.

**Cause.** The generator invents the association. One batch had sepsis in 50 of its 65 rows without an age, although every record had
an age. Another had it in none of 630 rows without a heart rate, against 45 of 441 records. `computeRidgeFloor` limits
[the noise in a rare value](generator-noise-in-a-rare-value.md) only with more than two classes.

**Fix.** Two classes get the same floor. It was withheld for fear of shrinking rare risk factors, which was a wrong guess.

| Floor on a weight's ridge | Rejected of 1,000 generators: 3,000, 8,000 and 24,000 patients | Log odds of a flag in 0.3% (about 1.4): mean and RMS error at 8,000; 24,000; 160,000 patients |
|---|---|---|
| None | 18, 8, 1 | 0.54, 2.79; 1.03, 1.17; 1.35, 0.25 |
| A quarter of the gradient's noise | 4, 3, 0 | 0.06, 2.61; 0.83, 1.07; 1.35, 0.26 |
| **Half, as with more classes** | 0, 0, 0 | 0.92, 1.56; 0.98, 1.09; 1.31, 0.23 |

Rejections are by three of five validators at the floors, in four simulated data sets of six columns. Each effect is of 40 fits with fresh
noise, so the means at 8,000 patients are uncertain by about 0.4.

**Test.** `TestGeneratorNoiseWithTwoClassesPasses`.

**Correction.** The one flag above hid a cost at large sites. With the floor, the view of 60 simulated sites of 200,000 patients kept 0.85 of
a rare flag's effect and 0.58 of the rare diagnoses', against 0.95 and 0.84 without, and its AUC fell from 0.7895 to 0.7871. (The two pools
also differed in their generator. On another seed, the chain without the floor equaled the old generator: 0.94, 0.83 and 0.7986, against 0.92,
0.86 and 0.7986.) So two classes now have the floor only at sites that are too small for pair terms. With the chain, three validators at
the floors rejected none of 60 generators each of 1,000, 8,000 and 24,000 patients.
