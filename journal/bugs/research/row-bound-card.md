# The row bound halved an outcome's rate, and readers were not told

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** 12.4% of the real rows had sepsis, and 5.5% of the view's.

**Cause.** The sickest patients had the most rows, and privacy requires a bound on each patient's weight.

**Fix.** `pool show` and both pages state the bound and its effect. No program can weigh a patient without a bound at a finite epsilon.

**Test.** `TestCardStatesTheRowBound`.
