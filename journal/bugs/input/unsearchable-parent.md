# `site train` omits directories whose parent lacks search permission

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `year=2023` had mode 644. `site train` exited with 0 and spent its budget on 3,000 of 6,000 patients, for scans in
`year=2023/month=1`, and for a table in `year=2023/source=lis.hl7` (2 of 2 runs each). So it did for a table in `2023/labs.json`.
`site check` fails. The reference refuses an unreadable partition, and for a table any unreadable directory. 0.5.0 refuses all three.

**Cause.** `hasDataName` and `mayHoldParts` call `isDirectory`, which is false if `os.Stat` fails for lack of permission.

**Fix.** `listParquetFiles` keeps the type of each unreadable entry, which the parent's listing gives. The rules for unreadable directories and
broken links then apply unchanged.

**Tests.** `TestPartitionBelowAnUnsearchableParentIsRefused`, `TestLinksBelowAnUnsearchableParentCountAsBroken` and
`TestDirectoryWithADocumentExtensionBelowAnUnsearchableParentMayHoldParts`.
