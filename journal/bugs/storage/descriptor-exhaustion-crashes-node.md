# A node crashed if it could not open a file for a moment

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** Under `EMFILE`, Pebble died in the rotation of its log.

**Cause.** `RetryingFS` waited only for space, and only in calls that write.

**Fix.** It also waits for descriptors and memory, in every call that opens a file. `ReuseForWrite` is a rename and an
open, and is now repeated as two calls, because a repeat of both would not find the old name.

**Test.** `TestDatabaseWaitsForDescriptors`.
