# A pull over a slow link fails without a file

**Found by** an independent tester (a model). Release 0.5.0 fails too.

**Symptom.** At 2 Mbit/s, `pool pull --view published` of 16 scan batches failed after 30 s with no file, and
"the storage node made no progress". A pull of four succeeded. At 5 Mbit/s a pull succeeded, and transferred 1.4 times its
size. Of 40 pulls that shared 100 Mbit/s, 16 failed.

**Cause.** A pull always runs 16 downloads. `fillBuffer` reports progress once for each 64 KiB, and an attempt ends after 4 s
without progress, so each download needs 131 kbit/s. A retry starts at the first byte, and `RetryTransient` stops after 30 s.

**Fix.** A client, cache or gateway limits its concurrent downloads once a body fails after 4 s or more while others run. The
limit falls to a quarter, once for the downloads that ran together. The failed download waits for a slot, and continues at the next
node with a new retry timeout, up to 8 times. Each body that [arrives quickly](download-limit-never-recovers.md) raises the limit by one. Validators have no limit.

**Rejected.** Reporting progress at each read would keep a reader at a node that sends a byte a second. It would not be enough
either, because a node ends a download slower than 1 MiB in 30 s.

**Result.** One run each: the pull at 2 Mbit/s took 182 s and transferred 45 MB for 36 MB. All 40 pulls over 100 Mbit/s succeeded
against nodes of 0.5.0, and transferred 1.34 times their size.

**Cost.** A node that stalls in a body also lowers the limit, until later downloads raise it. One download alone still needs
1 MiB in 30 s, or about 300 kbit/s.

**Tests.** `test_pull_finishes_on_a_slow_link`, `TestDownloadLimitFallsAfterSlowFailuresAndRecovers`,
`TestConcurrentDownloadsLeaveATricklingNode`.
