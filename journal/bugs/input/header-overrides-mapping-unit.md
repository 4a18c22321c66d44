# A header overrode the mapping's unit

**Found by** a tester (a model).

**Symptom.** With `unit: mg/dL`, the header `crp (mg/100mL)` was refused, and a wrong `crp (mg/L)` made values 10 times
smaller. 0.5.0 applied the mapping.

**Cause.** The header was preferred, so that a `unit` meant for one file would not silently override the header of
another.

**Fix.** The mapping wins again. Nothing tells a wrong header from a setting meant for another file, so two known units
that disagree fail `site check` with `conflicting_unit`. A header without a known conversion is only reported.

**Cost.** A site that corrects a wrong header must use `factors` to pass `site check`. `site train` applies the setting
without a refusal, even if the header is right, which `TestAmbiguousExportKeepsEveryRow` shows.

**Tests.** `TestDeclaredUnitIsNotOverriddenByGuess`.
