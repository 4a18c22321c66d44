# One patient's visit numbers removed other patients

**Found by** a tester (a model).

**Symptom.** In the join that supplies the patient ID, one patient had the visit numbers of 1,900 others. Their records
were dropped, and every fit was refused.

**Cause.** A key of several patients matches nothing.

**Fix.** Any such key fails `site check` with `shared_key`, and the privacy design states the requirement.

**Not fixed.** The records name no patient, so every rule depends on the added one. Taking the first row, as 0.5.0 did,
or the patient with fewer shared keys, would give that patient's results to 1,900 others, and so to published rows.
`TestAmbiguousExportKeepsEveryRow` shows it.

**Tests.** `TestKeyOfSeveralPatientsSuppliesNoPatientID`, `TestAmbiguousInputFailsSiteCheck`.
