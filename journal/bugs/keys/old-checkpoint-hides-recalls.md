# An audit checkpoint of 0.5.0 hides recalls from a generator's row

**Found by** an independent tester (a model).

**Symptom.** After the upgrade, `audit report --checkpoint` showed "1 accepted" for a site whose batches were all recalled. Without the
checkpoint, it added "1 of the accepted recalled". Only [audit-report-omitted-recalls](audit-report-omitted-recalls.md) mentioned this.

**Cause.** The verifier's state gained fields and rules, but `stateFormat` kept version 1, against its own comment.

**Fix.** The format has a new version. With an earlier checkpoint, the verifier checks that its parts are unchanged, verifies them
again, and only then replaces the state. Refusing it would stop scheduled audits, and deleting it would hide a missing last part.

**Cost.** One full verification after the upgrade. 0.5.0 refuses the new checkpoint.

**Tests.** `TestCheckpointOfRelease5IsRebuiltOnce`, `TestInterruptedRebuildStillShowsAMissingOrEditedPart`.
