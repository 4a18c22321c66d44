# One flipped bit in the newest archive kept the exchange down

**Found by** a tester of 0.8.0 (a model).

**How it showed.** Coordinators with empty disks downloaded the same damaged archive three times a second, although two intact ones held all that was acknowledged.

**Cause.** The node served its file unverified and kept claiming its end. Its scrub runs only after a poll of a leader.

**Fix.** It verifies the frames that it serves, and after damage loads the file again, which truncates it.

**Test.** `TestArchiveThatServesADamagedFrameTruncatesIt`.
