# An abandoned restore stopped the live exchange

**Found by** the independent check of 0.5.0 (a model), area operator.

**Symptom.** A host with an unfinished restore booted after the exchange was restored elsewhere. Every live coordinator
exited, and acknowledged releases were lost.

**Cause.** The stale restore replayed the live archive, chose a later epoch, and announced it at once.

**Fix.** A restore sends no message until its state is final. It is abandoned on its disk if it finds an archive of a
later epoch, or a leader that it or a storage node reaches. A group ignores the epoch of a removed or lost member. A
first version let a replay that was already queued clear the abandonment; the test found that.

**Cost.** A restore waits up to 2 s for each search for a leader if a host is unreachable. If the clock is behind that
of an earlier restore, `restore --force-quorum` must be repeated once.

**Test.** `TestAbandonedRestoreDoesNotStopTheExchange`, `TestRestoreSchedules`.
