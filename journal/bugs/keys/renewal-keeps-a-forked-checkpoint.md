# A renewal does not repair a reader with a forked key history

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A reader followed a rotation. The whole exchange was rolled back, which is outside the fault model, and rotated
again. The reader joined again after `invite --renew`, as `ErrForkedHistory` advises. `pool versions` still failed, and suggested
a new pool ID, until `POOL_ID.state.json` was deleted (2 of 2 runs). A reader that was idle during the first rotation worked.

**Cause.** The join replaces the key history, so `loadState` has no key for the saved checkpoint.

**Fix.** A client that reads a state file whose `key_history` is validly signed, but forks from the profile's, discards that history
and the saved directory. It discards the checkpoint only if no key of the profile, retired or not, signs it. Any other checkpoint
that does not verify still fails the open. Deleting the file in `join` would not suffice, because a gateway that outlives the join
saves its state again.

**Cost.** A reader whose checkpoint only the other branch signs forgets the newest version that it has verified, and trusts the next
one as a new reader does. A checkpoint of a key that both branches share still detects a rollback.

**Tests.** `TestReaderWithAForkedKeyHistoryReadsAfterARenewal`, `TestReplacedKeyHistoryKeepsACheckpointOfACommonKey` and
`TestReplacedKeyHistoryDiscardsOnlyTheStateOfItsBranch`.
