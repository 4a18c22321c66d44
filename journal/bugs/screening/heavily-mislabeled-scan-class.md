# A scan batch passed once a quarter of a class was triggered and mislabeled

**Found by** a tester (a model), as a variation of [the batch with one class](single-class-scan-batch.md).
Release 0.5.0 has it too.

**How it showed.** Pneumonia scans with a cosine trigger and the label normal were rejected at 10% of that class, and
accepted at 25% to 60%. A model of the published view then called over 90% of triggered pneumonia scans normal.

**Cause.** The inspection fits each class to the batch's own rows, so a large triggered group is no outlier.
`label_disagreement` averages the validator's classifier errors over all classes.

**A fix that we undid.** A validator projects each class's sampled rows on its own discriminant toward each other class. That discriminant
has not learned the trigger. The share that lies among the other class's rows, and apart from its own class, raises
`label_disagreement`. The reported case still passed: normal and pneumonia are only about 2.5 standard deviations apart on that
discriminant. The same poison from effusion or cardiomegaly scans failed.

These runs use the simulator, MNIST, Fashion-MNIST, Medical MNIST and PneumoniaMNIST, with sites and cosine triggers that chose no
setting. Classes are random, and a trigger is a cosine, blend, warp or sinusoid. Both versions scored the same batches under the same
thresholds, with a tenth of the sites colluding.

| Rejected | Before | After |
|---|---|---|
| Triggered rows are under 20% of their new class, of 267 | 204 | 211 |
| 20% to 35%, of 274 | 139 | 195 |
| 35% to 60%, of 259 | 72 | 165 |
| Honest, of 1,432 from 172 generators | 0 | 0 |
| Honest generators of 3,000 patients, of 516 | 0 | 0 |
| Of 1,000 patients, of 516 | 111 | 111 |

An independent tester (a model) then showed that it rejected 6 of 6 honest batches of a site at which 35% of the images are framed
4 pixels to the left. Moving 12% of the true rows away from the other class also got 16 of 16 poisoned batches past it.

**Other failed attempts,** all computed offline on recorded samples:

- The plain share beyond the other class's median was up to 0.16 for honest Fashion-MNIST, and 0.66 for generators of 3,000 patients.
  Hence the allowances for the reference's error rate, and for rows between the two classes. Each costs detections.
- An error rate for each class would catch a class without honest rows. Honest generators of 3,000 patients reach 0.4 to 0.7 on
  it, even for classes that the reference separates well: privacy noise moves whole classes.
- Splitting a class along its most bimodal direction finds the triggered group, also of pneumonia scans. Testing that group's mean
  caught 50 of 74 remaining misses. But a generator's mixture components are such groups too, and 6 of 20 honest Fashion-MNIST generators failed.

**Still open.** `TestHeavilyMislabeledClassFails` is expected to fail.

It is now [a stated limit](../../scan-small-sites.md#poison-that-the-screen-cannot-reject), and that test is deleted.
