# A refused or cut-off cache blocked its readers

Found by the independent check of 0.5.0 (a model), in the clients.

**Symptoms.** Every read through a suspended or re-keyed cache failed with `forbidden`. A cut-off cache held a read for
60 s, and did so again 5 s later.

**Cause.** The client took a cache's refusal as final. The cache sent status 100 whether or not bytes arrived.

**Fix.** No refusal by a cache is final. A cache stops its interim responses once no storage node has sent anything for
2 s. A client tries a cache last for a minute after a stall or an expired deadline.

**Cost.** During that minute, the client downloads directly.

**Tests.** `TestReaderBypassesASuspendedCache`, `TestReaderLeavesACacheWhoseDownloadStalls`.
