# Lost tiles kept a backup from saving the others

**Found by:** an independent tester of the operator's tools (a model).

**Symptom.** With four or more lost tiles, each backup failed after 30 s without the later tiles, and named no cause.

**Cause.** Each lost tile held one of four slots for all of its retries, and the first error cancelled the rest.

**Fix.** While a leader answers, an unreadable tile is counted and skipped, and later tiles get one attempt each. The
error gives the count and the first cause.

**Tests:** `TestBackupSavesTheTilesBehindLostOnes`.
