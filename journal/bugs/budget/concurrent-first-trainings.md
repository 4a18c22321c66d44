# Two overlapping first runs of `site train` each paid for a reference

**Found by.** The independent check of 0.5.0 (a model), in the privacy area.

**Symptom.** The two runs cost epsilon 4, not 3.

**Cause.** `--fit auto` looked for a stored reference without a lock, and artifacts are stored only after the fit.

**Fix.** A run plans under a lock for its table, and keeps the lock if it fits a reference.

**Rejected.** Counting a reference's charge in the ledger as a reference: after an interrupted fit, there would never be
one.

**Cost.** Another run for that table waits until the reference is stored.

**Test.** `TestOverlappingFirstTrainingsPayForOneReference`.
