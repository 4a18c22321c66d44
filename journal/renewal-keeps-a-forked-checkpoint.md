# A renewal does not repair a reader with a forked key history

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A reader followed a rotation. The whole exchange was rolled back, which is outside the fault model, and rotated
again. The reader joined again after `invite --renew`, as `ErrForkedHistory` advises. `pool versions` still failed, and suggested
a new pool ID, until `POOL_ID.state.json` was deleted (2 of 2 runs). A reader that was idle during the first rotation worked.

**Cause.** The join replaces the key history, so `loadState` has no key for the saved checkpoint.

**Fix.** None yet.

**Test.** `TestReaderWithAForkedKeyHistoryReadsAfterARenewal` is expected to fail.
