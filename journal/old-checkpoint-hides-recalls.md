# An audit checkpoint of 0.5.0 hides recalls from a generator's row

**Found by** an independent tester (a model). Not fixed.

**Symptom.** After the upgrade, `audit report --checkpoint` showed "1 accepted" for a site whose batches were all recalled. Without the
checkpoint, it added "1 of the accepted recalled". Only [audit-report-omitted-recalls](audit-report-omitted-recalls.md) mentioned this.

**Cause.** The verifier's state gained fields and rules, but `stateFormat` kept version 1, against its own comment.

**Possible fix.** Raise that version, so that an old checkpoint is refused and rebuilt.

**Test.** `TestCheckpointWithoutRecallCountsIsRefused`.
