# A large directory never arrives over a slow link

**Found by** a developer (a model), who searched the code for the mistake of
[storage-catch-up-over-a-slow-link](storage-catch-up-over-a-slow-link.md). It was not reproduced with real processes.

**Symptom.** A server whose link cannot carry the directory in 3 s keeps its old one, and so misses new members and suspensions.
By arithmetic, that takes a directory of 750 kB at 2 Mbit/s.

**Cause.** `membership.Tracker` allows 3 s for a poll, and 1 s for a refresh or a copy from another node. Each retry starts again.

**Fix.** None yet. An idle timeout alone would let a leader that sends slowly delay a suspension that the other nodes already have.

**Test.** `TestTrackerFollowsTheDirectoryOverASlowLink` is expected to fail.
