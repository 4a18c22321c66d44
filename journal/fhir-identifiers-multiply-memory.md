# Identifiers in a FHIR bulk export multiply the memory of reading it

**Found by** an independent tester (a model). Not fixed.

**Symptom.** A correct bulk export had three identifiers without the type `MR` for each Patient. For 200,000 patients, `site check` took
851 MiB and 24 s of CPU time. It took 130 MiB and 15 s before [this fix](fhir-bulk-export-skips-identity-check.md), and 125 MiB and
10 s in 0.5.0. A million patients took 4.2 GiB. With five identifiers, 300,000 took 1.7 GiB instead of 0.2.
The input reference's list of what memory holds omits the identifiers.

**Cause.** Every such Patient now enters `identityChecker`, which keeps its whole `Subject`, and a map entry with several strings for each
identifier. `groupAliasUses` then copies every entry into a second map, before it deletes the groups of one.

**Possible fix.** Key aliases by a hash, keep only a patient's index with each, and build groups only for repeated hashes.

**Test.** `TestIdentifiersOfABulkExportNeedLittleMemory`.
