# Concurrent uploads passed one empty tabular window up to 75 times

**Found by** the independent check of 0.5.0 (a model), in its poisoning tests.

**How it showed.** Of 80 simultaneous batches with six marked rows each, 27 to 75 were accepted. One at a time, 10 were.

**Cause.** A batch read the window when it was inspected, and entered it only after its registration.

**Fix.** It reads the window again just before its registration. A semaphore for each site and table admits 60,000 rows
between that read and the commit. Entering the window before the registration was rejected, because refused uploads
would dilute it.

**Cost.** A site registers three default tabular batches for each ledger round trip, at each node. Inspection and shard
writes stay concurrent. Throughput was not measured.

**Test.** `TestConcurrentUploadsPassFewMoreBatchesThanSequentialOnes`. Spreading poison over generators and nodes remains
open (`TestPoisonSpreadOverGeneratorsFailsAWindow`); [the earlier entry](../../scan-screen-windows.md) has the rejected designs.
