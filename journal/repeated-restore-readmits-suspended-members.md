# A repeated restore readmits suspended members until `resume`

**Found by** an independent tester (a model). Not fixed.

**Symptom.** A reader and an operator were suspended during a restore. A removed storage node returned with a newer archive.
After the second restore, the leader and the storage nodes served the reader, and the suspended operator raised a site's cap from
10 to 99. `resume` suspended both again, kept that cap, and did not mention it. 0.5.0 kept the suspensions, and lost the archive.

**Cause.** `replayArchive` repeats limits and changes of storage nodes at once. `SupersedeRestore` only stores `SuspendedNames`,
as a filter for the lost decisions that `resume` applies.

**Possible fix.** Suspend those members in `SupersedeRestore`.

**Test.** `TestRepeatedRestoreKeepsASuspensionBeforeResume` is expected to fail.
