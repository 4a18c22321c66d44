# A storage node that restarted without free inodes hung every read

**Found by** a tester (a model).

**Symptom.** Reads hung, and the log repeated "no space left on device" for the catalog's manifest.

**Cause.** The write probe needed one inode, and `pebble.Open` needs several. It waited for them under the index's lock.

**Fix.** An index opens for writing only if it can create 32 files. Otherwise it stays read-only.

**Limit.** If another process takes those inodes between the probe and the open, reads wait until some are freed.

**Test.** `TestIndexStaysReadOnlyWithTooFewInodes`.
