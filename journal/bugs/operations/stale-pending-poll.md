# A long poll answered `pending` after the verdict had been read

**Found by** an independent tester of the core (a model).

**How it showed.** A deposed leader that was paused during a `get-release` poll answered `pending`, although the site had
read `accepted` from its successor.

**Cause.** At its timeout, the poll returned the cached release without confirming leadership.

**Fix.** It confirms leadership first, and looks for the verdict again.

**Cost.** One read index for each poll that waits the full 2 s.

**Test.** `TestPollReportsPendingOnlyWithConfirmedLeadership`.
