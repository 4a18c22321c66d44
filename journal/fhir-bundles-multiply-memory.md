# FHIR patients with several Bundles take five times the memory of 0.5.0

**Found by** an independent tester (a model).

**Symptom.** A correct export had two Bundles for each of 100,000 patients, with a constant `id`, three identifiers and new URNs.
`site check` took 652 MiB and 35 s of CPU time, against 133 MiB and 19 s in 0.5.0. That extrapolates to over 10 GiB for 2 million patients.

**Cause.** A new URN makes the second entry differ, so the patient leaves the [packed form](fhir-identifiers-multiply-memory.md), and each
identifier and URN gets an entry in `usesByHolder`. The test of that fix has only one entry for each patient.

**Possible fix.** Keep a patient packed while only the URN differs.

**Test.** `TestIdentifiersOfPatientsWithTwoBundlesNeedLittleMemory`.
