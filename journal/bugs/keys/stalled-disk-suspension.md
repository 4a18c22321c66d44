# A node with a stalled disk kept serving a suspended member

The independent check of 0.5.0 (a model) found this in its storage area. With its file system frozen, a node served a suspended
member 60 s later.

**Cause.** One loop polled the leader and synced the directory to disk. It also wrote the profile, after a change of the
coordinators or the keys.

**Fix.** Another goroutine saves the newest directory, and the loop waits at most 2 s for a write of the profile.

**Cost.** None known.

**Test.** `TestStalledDiskDoesNotDelayASuspension`.
