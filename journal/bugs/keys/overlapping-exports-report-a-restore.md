# An overtaken audit export reports a restore

**Found by** an independent tester (a model).

**Symptom.** Two runs of `audit export --dir` overlapped, one over a slow link. It failed with "the exchange's trail does not
continue the exported one. A restore from a backup causes that, and nothing else may". The directory still verified.

**Cause.** `OpenTrail` fetches the head before `WritePart` locks the directory. The other run adds a later part in between.

**Fix.** `WritePart` takes the lock first, so the later run reports that another export is running.

**Test.** `TestOvertakenExportReportsNoRestore`.
