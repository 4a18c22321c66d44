# One `display` for three facilities hides split FHIR patients

**Found by** an independent tester (a model).

**Symptom.** 3,000 people had eight Patient resources each, with new `id`s and an `MR` without a system. Three facilities used one range of
numbers. Each had a constant assigner reference, and all had the health system's name as the `display`. `site check` passed with
24,000 patients and no identity issue, and `site train` fitted them under a limit of four rows, so epsilon does not cover a person.
The code before [this fix](fhir-assigner-hides-split-patient.md) refused the export. 0.5.0 had no such check.
A correct export of two such facilities now fails `site check` with `conflicting_identity`; both earlier versions passed it.

**Cause.** `getAssigner` discards the reference if there is a `display`. The facilities become one assigner, each number has three birth
dates, and `classifyAlias` takes that for different people.

**Fix.** Both fields are kept. An alias is compared within each pair of them, each `display`, each reference, and as a whole. Up to four
compatible patients with one `display` and several references may be chance, so they are `shared_identifier`.

The same cause merged two such facilities' patients without an issue if the `MR` was the patient ID. There, another reference is a
mismatch again, unless the URN is equal.

**Cost.** As before 70ab9745, a person fails `site check` if they have no `id`, no day of birth, an `MR` without a system, and a new URN and
assigner reference in each Bundle. 0.5.0 split such a person.

**Tests.** `TestSharedDisplayDoesNotHideSplitPatientsOfThreeFacilities`, `TestFacilitiesWithOneDisplayMayUseOneRangeOfRecordNumbers`,
`TestAddedPatientChangesTheScoreByAtMostOneWhateverTheAssigner`, `TestRecordNumberOfOneDisplayDoesNotMergeTwoPeople`.
