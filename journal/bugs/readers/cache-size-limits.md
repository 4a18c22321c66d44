# Two caches exceeded their limits

Found by the independent check of 0.5.0 (a model), in the clients.

**Symptoms.** `cirrus cache --memory-mib 256` took 1.2 GiB for batches of 78 MB. Ten `Version` objects filled Python's
cache directory to 135%.

**Cause.** The server reserved 16 MiB for any download. Each `Version` reserved the same 5% of the directory.

**Fix.** The server reserves the size in the file's entry. A process has one disk cache for each directory, which also
writes under its lock, so that an eviction counts every file.

**Cost.** One `find-entry` call for each file that a cache downloads.

**Tests.** `TestCacheReservesTheSizeOfEachFile`, `TestClientsOfOneProcessStayWithinTheCapacity`.
