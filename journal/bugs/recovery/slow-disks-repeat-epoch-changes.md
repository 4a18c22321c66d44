# With slow disks or long links, each epoch ended before it had a leader

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** With syncs of 1.2 s on all coordinators, 22 epochs began in 156 s. Round trips of 0.6 s had the same effect.

**Cause.** A group had a fixed 2 s to elect a leader, and each epoch reset the election's backoff. On long links there was a second
cause, which the first diagnosis missed: a new leader checked its quorum after 0.6 s, before any response, and stepped down.

**Fix.** One backoff scales every timeout of the change; see [epoch-backoff](../../epoch-backoff.md), which has the cost. Until its
first commit, a leader delays the check according to the time that its votes took.

**Test.** `TestExchangeResumesIfEveryDiskOrLinkIsSlow`.
