# A disk that is full during a rotation keeps the old certificate

**Found by** an independent tester (a model). Release 0.5.0 has it too.

**Symptom.** The disks of three storage nodes were full during `rotate-keys`, and freed 5 s later. `retire-keys` succeeded without
`--force`, and `alliance status` exited with 0. After a restart of those nodes with the coordinators down, a pull of a pinned
version failed with "certificate signed by unknown authority". The nodes recovered once a leader ran.

**Cause.** `Identity.updateCredentials` keeps an unsaved certificate in memory. Later saves write the key history, but write the
certificate only if the same update changed it.

**Fix.** The identity records a failed save. Every later update repeats it, and so does `MaintainCertificate`, once a second. A retry
keeps a newer certificate that another process has saved. A process that stops before a retry succeeds still needs a leader at its next start.

**Cost.** After a rotation, a long-running process with a read-only profile attempts one write a second.

**Tests.** `TestCertificateIsSavedAfterAFailedWrite`, `TestRetryOfAFailedSaveKeepsTheNewestCertificate` and
`TestMaintainCertificateRetriesAFailedSave`.
