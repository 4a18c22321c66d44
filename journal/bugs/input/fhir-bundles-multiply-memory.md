# FHIR patients with several Bundles take five times the memory of 0.5.0

**Found by** an independent tester (a model).

**Symptom.** A correct export had two Bundles for each of 100,000 patients, with a constant `id`, three identifiers and new URNs.
`site check` took 652 MiB and 35 s of CPU time, against 133 MiB and 19 s in 0.5.0. That extrapolates to over 10 GiB for 2 million patients.

**Cause.** A new URN made the second entry differ, so the patient left the [packed form](fhir-identifiers-multiply-memory.md), and each
identifier and URN got a map entry. The test of that fix has only one entry for each patient.

**Fix.** All distinct entries of a patient stay packed, whichever field differs, and consecutive ones that differ only in the URN share
their other fields. The final comparison unpacks one patient at a time. Rows, patients, issues, losses and the input score were equal
before and after on 1,500 random exports, with split files, joins, and changing or shared identifiers.

Peak memory of `site check` in MiB, on three cores, with three identifiers for each patient and UUIDs as IDs and URNs:

| Export | 0.5.0 | Before | After |
|---|---|---|---|
| 100,000 patients, two Bundles each | 153 | 715 | 331 |
| 500,000 patients, two Bundles each | 721 | 3,556 | 1,609 |
| 100,000 patients, bulk export | 95 | 207 | 189 |

**Cost.** CPU time is about the same as before. Memory is still 2.2 times that of 0.5.0, which compared no identifiers, and extrapolates
to 6.3 GiB for 2 million patients.

**Tests.** `TestIdentifiersOfPatientsWithTwoBundlesNeedLittleMemory`, `TestEntryHistoryOmitsCopiesButCountsTheirConflicts`,
`TestAliasOfALaterEntryHasItsLocationAndAllEvidence`.

The first test now has 32,000 patients, with the same limit of 500 bytes for each. With 8,000, the blocks being decoded dominated the peak,
and it measured 209 to 604 bytes after the fix. With 32,000, it measures about 1,300 before the fix, and under 200 after it.
