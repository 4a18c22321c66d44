# A node with a full disk ignored SIGTERM

**Found by** the project's fault runs, and listed by the independent check of 0.5.0 (a model).

**Cause.** A write that waits for space cannot be cancelled: Pebble treats a failed write to its log as fatal. The
shutdown waited for that write, and so did a coordinator's start.

**Fix.** `pebblekv.RunInterruptibly`. If a write still waits after the signal, the process exits within a second, with
status 1 and the cause. That equals a crash, which loses nothing synced.

**Cost.** None. A full coordinator still acts as paused until space is freed, since it must not vote for what it cannot store.

**Test.** `TestNodesStopOnAFullDisk`.
