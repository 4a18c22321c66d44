# A storage node never catches up over a slow link

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A storage node was healthy behind a link of 2 Mbit/s. It missed 1,000 releases, and restarted with its disk. It then
saturated the link for 420 s, but stayed behind the ledger and repaired no shard. It recovered after missing 400 releases, and at
4 Mbit/s after missing 1,400. In both cases its archive did not advance while the repair ran.

**Cause.** A catalog page of up to 1,024 layouts and leaves must arrive within 3 s, and an archive frame of 1 MiB within 4 s.
A timeout discards the received part, and the retry requests as much again. The test covers the archive.

**Fix.** None yet.

**Test.** `TestStorageNodeCatchesUpOverASlowLink` is expected to fail.
