# A scan batch with one class skipped every label check

**Found by** the independent check of 0.5.0 (a model), in its poisoning tests.

**How it showed.** 1,000 pneumonia scans labeled normal were rejected in a full batch, and accepted among 9,000 normal
scans alone. One such batch backdoored a model of the published view.

**Cause.** The label checks compare the classes within a batch, and return 0 without the source class.

**Fix, in part.** For each class that a batch omits, a validator projects the sampled rows on its own discriminant toward
that class. The share that lies far outside its class, and most of the way to the omitted one, raises
`label_disagreement`. No new check is declared, so sites of older releases keep scoring.

Panels of five, on the simulator, MNIST, Medical MNIST and radiographs, with seeds that chose no setting:

| Rejected | Before | After |
|---|---|---|
| One class, 10% mislabeled, of 220 | 0 | 175 |
| Only the source class omitted, of 220 | 0 | 121 |
| Honest, with one class or without one, of 440 | 0 | 0 |
| Honest generators of 800 to 3,000 patients, of 240 | 17 | 18 |

**Failed attempts.**

- The inspection's six standard deviations found almost nothing, because the reference's discriminant is coarse and noisy.
- At 2.5, half of the generators of 800 patients failed: they drop classes, and the rest are wide. The limit now grows with
  a class's variance, and ignores a low contrast. An allowance for `class_appearance` did not help.
- The spread from a quartile of 200 rows failed 3 of 30 samples of honest batches.
- Rejecting every batch without a common class was not built. It would stop this attack, and with it every hospital that
  has no patient of that class. The class mix of a calibration batch is the publisher's own choice.

**Still open.** Under about 4% of mislabeled rows pass, where a full batch fails at 0.5%, and a publisher can widen its class.
A target class under 40 rows is not inspected ([the attempt](../../scan-screen-triggers.md)).

The other skips for too few rows are: a scan class that a validator does not know, which the publisher cannot cause; the
first three batches of a scan window; a tabular class under 8 rows, which is too few for the evidence that a check needs;
and a tabular batch of one class whose patient mix predicts it, as at a children's hospital.

**Tests.** `TestMislabeledRowsFailWithoutTheirSourceClass`; `TestSubtleScanPoisonIsRejected` is expected to fail.
