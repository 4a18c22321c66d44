# A repeated restore readmitted suspended members until `resume`

**Found by** an independent tester (a model). No release had the bug.

**Symptom.** A reader and an operator were suspended during a restore. A removed storage node returned with a newer archive.
After the second restore, the leader and the storage nodes served the reader, and the suspended operator raised a site's cap from
10 to 99. `resume` suspended both again, kept that cap, and did not mention it. If the archive had suspended every other
operator, `resume` failed with "an operator cannot suspend itself".

**Cause.** `replayArchive` repeated limits and changes of storage nodes at once. `SupersedeRestore` only stored `SuspendedNames`
and `RevokedNames`, as a filter for the lost decisions that `resume` gets from the storage nodes.

**Fix.** `RepeatRestrictions` applies the suspensions and revocations in the transaction that installs the new state, with their
audit events. It revokes the invitation of such a member if the archive lacks its join, and leaves pending releases to `resume`.
A third restore repeats those of both earlier ones, except a suspension that was lifted during the second.

**Cost.** The last active operator is exempt, preferably the founder, since nobody else could resume; `resume` reports that.
On an archive below cluster version 4, the member is suspended at once, and its key or invitation is revoked by `resume`.

**Tests.** `TestRepeatedRestoreKeepsASuspensionBeforeResume`, `TestRepeatedRestoreKeepsTheOnlyOperatorOfTheArchive`, and
`internal/coordinator/ledger/restore_restrictions_test.go`.
