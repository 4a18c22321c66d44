# A test searches a compressed backup for keys

**Found by** repeated runs of package `coordinator`, after it failed once in CI.

**Symptom.** `TestRestoreWithoutArchivesKeepsTheRetirement` failed in 2 of 48 runs of the package, with "the backup is not compressed".
It passed 150 runs on its own.

**Cause.** The test was wrong. It looks for the public pool key in a backup, to show that its search for the private keys could succeed.
A backup is a zstd stream, which keeps random bytes verbatim only by chance. Of 579 backups, the stream hid the key in 5, and all
contained it after decompression. The search for private keys missed a planted authority key in all of 468 backups.

**Fix.** The test decompresses the backup first, and keeps its assertions. An independent reviewer (a model) planted each of the
three private keys in the ledger, and the test failed for each.

**Cost.** None; the product is unchanged.

**Test.** `TestRestoreWithoutArchivesKeepsTheRetirement`.
