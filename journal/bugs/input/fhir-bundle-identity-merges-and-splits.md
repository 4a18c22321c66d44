# FHIR Bundles merged and split people silently

**Found by** a tester (a model).

**Symptom.** 3,000 people were 1 patient with the template id `patient`, 2,001 with a placeholder SSN, and 6,000 if
later Bundles omitted the Patient entry. 0.5.0 counted 3,000.

**Cause.** A URN is replaced by its entry's id or first identifier, within one Bundle.

**Fix.** The ids `patient` and `subject`, and identifiers of only zeros or nines, identify nobody. Other merges and
splits fail `site check` with `conflicting_identity`.

**Not fixed.** A URN without its entry is still another patient. Resolving it across Bundles would let one patient's
entry take the records of others. `TestAmbiguousExportKeepsEveryRow` shows it.

**Cost.** Memory for each URN, and for each patient's identifiers.

**Tests.** `TestBundlesNeitherMergeNorSplitPatientsSilently`.
