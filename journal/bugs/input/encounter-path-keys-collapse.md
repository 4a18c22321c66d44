# Join keys such as `P17/encounter/1` give every patient the first patient's scan

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Each of 6,000 patients had a unique study key such as `P17/encounter/1`, which joined a manifest without patient IDs.
`site check` listed `conflicting_key`, but it and `site train` exited with 0. A marker that only the first patient's scan had was at
223 to 247 of 255 in the mean of the uploaded batch, against 82 in the other scans (3 of 3 runs). One of those batches was accepted.
With `P17/visit/1`, the marker was at most 85. This is a regression: 0.5.0 reads the export correctly.

**Cause.** `removeKeyFormat` takes any key whose second-last segment is `encounter` or `patient`, in any case, for a FHIR reference.
It drops the prefix even if that is no URL, so all keys become `1`.

**Fix.** `removeReferencePrefix` drops the prefix only if it is empty or an HTTP base URL, as FHIR defines a reference. A URL that
nests the encounter under a patient (`/patients/17/encounter/1`) stays whole. This also applies to patient IDs and `group_by` keys.

**Not fixed.** `https://host/P17/encounter/1` cannot be distinguished from a reference to the server `https://host/P17`, so it is
still `1`. A joined file that has the patient ID is unaffected.

**Cost.** A reference with a base but no scheme, such as `fhir/Patient/7` in a CSV file, differs from `7`, as in 0.5.0.

**Tests.** `TestDistinctEncounterPathsAreDistinctJoinKeys`, `TestOnlyFHIRReferencesLoseTheirPrefix`, and the expected failure
`TestEncounterURLsOfTwoPatientsAreDistinctKeys`.
