# The leader stalled while many sites calibrated

**Found by** a run with 1,800 sites on 30 machines (a model).

**How it showed.** For 70 s, storage nodes' calls to the leader timed out, and the leadership changed without a fault.

**Cause.** Each calibration caused five passes over all sites inside or before `Apply`, and made every site fetch all members.

**Fix.** See [bounded commands](../../bounded-commands.md) and [the directory](../../directory-herds.md), which also have the wrong guesses. Cluster version 6 adds five small records.

**Tests.** `TestReadsOfACommandDoNotGrowWithSitesOrHistory`, `TestBlockMemoryChangesNoOutcome`, `TestLoadDirectoryEqualsGetDirectoryAfterAnyEarlierState` and
`TestDirectoryOmitsWhatTheCallerDoesNotNeed`.
