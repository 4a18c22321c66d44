# The status said "ok publishing" while nothing could commit

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** With one archive failing and one node of three stopped, every command hung. Before that stop, the status tolerated it.

**Cause.** The status counted shards and coordinators, but a command also needs a majority of the archives.

**Fix.** The leader reports the voters whose last poll did not show a synced prefix of its log. They count against the margin, and are named once it is negative.

**Tests.** `TestVoterThatPollsButCannotSyncIsIdle`, and two cases of `TestAssessment`.
