# An idle cluster stored large batches with the wide code

**Found by** the independent check of 0.7.0 (a model). At 1 MiB/s for each disk, every batch of 15.7 MB was coded 3 of 5.

**Cause.** The meter assumed that every other node wrote as much at the same time. One file of 13.4 MB thus emptied half
of its token bucket, without any rate.

**Fix.** The disk counts the shards that it has really taken in the last 10 s, apart from repairs. The current file is not
among them.

**Cost.** A burst has the normal code for its first 320 MiB on each disk. The wide code lowers the measured rate by a
third on five nodes, so a load between 32 and 48 MiB/s in the normal code gets a mix of both.

**Tests.** `TestLargeBatchOnAnIdleClusterGetsTheNormalCode`. `TestWriteMeterReportsOnlyALastingExcess` now has the timing
of the new meter.
