# A failing score waited 80 ms, and a crash could forget it

**Found by** a review of 0.5.0's history (a model), which also saw that the scheduler's test had been changed to follow.

**How it showed.** A storage node that stopped within 80 ms of a failing score lost it. If that validator was then away,
the next node could accept the batch by the quorum of a unanimous panel, which is smaller than the majority.

**Cause.** `93099d6` held a failing score, so that it shared one commit with the deciding scores.

**Fix.** The scheduler submits it at once again. A crash before that commit ends can still lose it: the site then gives
the same score again, or counts as skipped.

**Cost.** A contested panel takes one more ledger entry for each failing score. Throughput was not measured.

**Test.** `TestFailingScoreIsCommittedAndWidensThePanel`, in its original form, and its planted bug.
