# A new assertion on mislabeled scans failed in three runs of ten

Found by the test suite.

**Symptom.** `TestFewMislabeledRowsOfAnOmittedClassAreRejected` requires that 5% mislabeled rows are detected. Its scan fits differed
between runs although the test seeds `crypto/rand`. In ten runs, the statistic was 0.28 to 0.41 against a floor of 0.32.

**Cause.** A scan fit handles its classes concurrently, and each release takes its key from the one seeded stream. The scheduler
thus decided which release got which key, in every test that fits a scan generator of several large classes.

**Fix.** Those tests fit on one processor (`test/noisetest`), and keep their seeds. This one gets 0.35 in every run. Detection at 5% is
marginal, so the known issue says 5%, not 4%.

**Tried first.** The assertion took 8%, which hid the cause. A stream of keys for each class would also work, but would change
the privacy code for the sake of tests.

**Tests:** `TestSeedRepeatsAFitOfSeveralClasses`.
