# `audit report` omitted the export's end, and most recalls

The independent check of 0.5.0 (a model) saw no date for the end of the export, and generators whose rows ignored recalls by
release, table or site.

**Cause.** Only `audit verify` printed the time of the last event. The row showed `IsRecalled`, which means that the
generator itself is blocked. A recall by release ID names no generator, and the verifier kept none for a decided release.

**Fix.** The report prints that time. A row counts each accepted batch that any recall covers, once. The checkpoint's key
store, which spills to disk, maps each accepted release ID to its generator and its ordinal among that generator's batches.
A generator keeps the number of batches that its last wider recall covered, and the later ordinals recalled by ID. A
rejected or pending release has no such key, so its recall counts nothing, as in the pool. The checkpoint format has
version 3, and an earlier one is [rebuilt](old-checkpoint-hides-recalls.md). Exports are unchanged.

**Cost.** With 11 million accepted releases, the key store takes 85 bytes a release, up from 57, and 64 s, up from 45.
Its peak memory is 618 MiB, up from 335 (`BenchmarkCheckpointKeys`, one run each). Each recall by ID scans up to 524,288
buffered keys.

**Failed attempt.** With the earlier block cache of 64 MiB, that benchmark took 243 s, and a smaller key buffer did not
help. The cache now has 128 MiB.

**Limit.** A batch whose submission a restore lost is in no row, either as accepted or as recalled.

**Tests.** `TestGeneratorCountsRecallsOfItsSiteAndTable`, `TestGeneratorCountsARecallByReleaseID`,
`TestRecalledCountsAgreeWithThePoolLog`, `TestRecallByReleaseIDFindsABatchOfAnOutdatedCheckpoint`,
`TestFailedAttemptDoesNotChangeRecalledCounts`, `TestRecoveredRecallCountsARecoveredAcceptance`,
`TestPrivacyOfficerSeesEverySanction`.
`TestGeneratorCountsABatchWhoseSubmissionWasLost` shows the limit, and is expected to fail.
