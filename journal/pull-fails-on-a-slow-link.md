# A pull over a slow link fails without a file

**Found by** an independent tester (a model). Not fixed. Release 0.5.0 fails too.

**Symptom.** At 2 Mbit/s, `pool pull --view published` of 16 scan batches failed after 30 s with no file, and
"the storage node made no progress". A pull of four succeeded. At 5 Mbit/s a pull succeeded, and transferred 1.4 times its
size. Of 40 pulls that shared 100 Mbit/s, 16 failed.

**Cause.** A pull always runs 16 downloads. `fillBuffer` reports progress once for each 64 KiB, and an attempt ends after 4 s
without progress, so each download needs 131 kbit/s. A retry starts at the first byte, and `RetryTransient` stops after 30 s.

**Possible fix.** Report progress at each read, and reduce the concurrency after a stall.

**Test.** `test_pull_finishes_on_a_slow_link`.
