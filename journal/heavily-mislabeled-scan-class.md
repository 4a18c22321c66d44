# A scan batch passed once a quarter of a class was triggered and mislabeled

**Found by** a tester (a model), as a variation of [the batch with one class](single-class-scan-batch.md).
Release 0.5.0 has it too.

**How it showed.** Pneumonia scans with a cosine trigger and the label normal were rejected at 10% of that class, and
accepted at 25% to 60%. A model of the published view then called over 90% of triggered pneumonia scans normal.

**Cause.** The inspection fits each class to the batch's own rows, so a large triggered group is no outlier.
`label_disagreement` averages the validator's classifier errors over all classes.

**Still open.** `TestHeavilyMislabeledClassFails` is expected to fail.
