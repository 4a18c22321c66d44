# A template's Patient id merged all people without an issue

**Found by** an independent tester (a model).

**Symptom.** 3,000 people whose entries had the id `patient-1` were 1 patient, and `site check --schema` passed. 0.5.0
counted 3,000.

**Cause.** Entries of one ID were compared only by identifiers, and any equal one, such as an insurer's, cleared them.

**Fix.** Birth dates and genders are compared too, under the canonical ID. Three birth dates always conflict. A changed
account number does not, if the URN or the birth date is equal.

**Not fixed.** The people are still merged, because one Bundle does not show whether `1` is a template's id or a
[person's](fhir-one-urn-splits-patient.md). They are one patient to the noisy input check, so `site train` refuses only if too few
others remain. `TestAmbiguousBundleLayoutKeepsEveryPerson` shows the merge.

**Cost.** A corrected birth date or gender fails `site check`, unless the entries have one URN or equal identifiers.

**Tests.** `TestEntriesOfOnePatientAreCompared`, `TestAmbiguousBundleLayoutFailsTheCheckAndIsRefused`.
