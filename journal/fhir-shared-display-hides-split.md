# One `display` for three facilities hides split FHIR patients

**Found by** an independent tester (a model). Not fixed.

**Symptom.** 3,000 people had eight Patient resources each, with new `id`s and an `MR` without a system. Three facilities used one range of
numbers. Each had a constant assigner reference, and all had the health system's name as the `display`. `site check` passed with
24,000 patients and no identity issue, and `site train` fitted them under a limit of four rows, so epsilon does not cover a person.
The code before [this fix](fhir-assigner-hides-split-patient.md) refused the export. 0.5.0 had no such check.
A correct export of two such facilities now fails `site check` with `conflicting_identity`; both earlier versions passed it.

**Cause.** `getAssigner` discards the reference if there is a `display`. The facilities become one assigner, each number has three birth
dates, and `classifyAlias` takes that for different people.

**Possible fix.** Keep both fields, and classify an alias within each reference as well as within each `display`.

**Test.** `TestSharedDisplayDoesNotHideSplitPatientsOfThreeFacilities`.
