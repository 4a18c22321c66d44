# Identifiers in a FHIR bulk export multiply the memory of reading it

**Found by** an independent tester (a model).

**Symptom.** A correct bulk export had three identifiers without the type `MR` for each Patient. For 200,000 patients, `site check` took
851 MiB and 24 s of CPU time. It took 130 MiB and 15 s before [this fix](fhir-bulk-export-skips-identity-check.md), and 125 MiB and
10 s in 0.5.0. A million patients took 4.2 GiB. With five identifiers, 300,000 took 1.7 GiB instead of 0.2.

**Cause.** Every such Patient now enters `identityChecker`, which keeps its whole `Subject`, and a map entry with several strings for each
identifier. `groupAliasUses` then copies every entry into a second map, before it deletes the groups of one.

**Fix.** A Patient, also of a joined file, is kept as one string until its ID has a second, different entry. Only aliases with a repeated
hash get a group. The 200,000 patients take 275 MiB and 19 s, against 127 MiB and 10 s without identifiers.

**Cost.** That is still twice the memory of 0.5.0, which compared nothing. A patient with different entries needed as much as before,
until [a later fix](fhir-bundles-multiply-memory.md).

**Tests.** `TestPackedSubjectKeepsEveryField`, `TestIdentifiersOfABulkExportNeedLittleMemory`. The latter now uses two processors, with the
same limit of 500 bytes. With 32 it measured the blocks being decoded, from -660 to 1,225 bytes. With two, it measures 2,300 or more
before the fix, and under 250 after it.
