# A repeated restore drops a cap after a clock correction

**Found by** an independent tester (a model). Not fixed.

**Symptom.** A restore ran with a clock one hour ahead, and was resumed. During the next restore, with a correct clock, `set-cap`
lowered a site's epsilon to 2.5. A removed storage node returned with a newer archive, and the restore was repeated. `resume` said
that `set-cap` need not be repeated, but the cap was 10.

**Cause.** `RepeatLimitsRequests` skips, without a report, each request whose `TimeMs` precedes the archive's `RestoreID`.

**Test.** `TestRepeatedRestoreKeepsLimitsAfterAClockCorrection` is expected to fail.
