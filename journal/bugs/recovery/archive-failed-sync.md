# One failed sync made an archive useless

**Found by** the independent check of 0.5.0 (a model), area recovery.

**Symptom.** The node appended after the lost pages and reported health. A restore lost every later command.

**Cause.** Linux marks the pages of a failed write as clean, so later reads and syncs succeed.

**Fix.** After a failed sync, the node truncates the file to the last successful one, and fetches the rest again. It
verifies the file past the page cache at each start and once a day.

**Cost.** One read of the archive a day, during which the node is not reported as healthy.

**Test.** `TestFailedSyncDiscardsTheUnsyncedFrames`.
