# A skipped midnight announced a generator at once

**Found by** a tester of 0.8.0 (a model).

**How it showed.** With `--announce-at 00:00` in a zone whose daylight saving time skips that hour, a fit that ended at 23:30 did not wait.

**Cause.** For a skipped time, `time.Date` may return one before the gap.

**Fix.** Such a time moves to the end of the gap, and the search continues until the result follows the fit.

**Test.** `TestAnnouncementFollowsTheFitAcrossDaylightSaving`.
