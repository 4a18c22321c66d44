# A renewal does not repair a forked reader whose state 0.5.0 saved

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A reader of 0.5.0 followed a key rotation. The whole exchange was rolled back, and rotated again. The reader upgraded
and joined again after `invite --renew`. `pool versions` then failed to load `POOL_ID.state.json`, and suggested a new pool ID
(2 of 2 runs). It succeeded if the current release had saved that file.

**Cause.** `discardReplacedState` [recognizes another branch](renewal-keeps-a-forked-checkpoint.md) only by the file's
`key_history`, which 0.5.0 omits.

**Fix.** A join that replaces a forked key history keeps it in `replaced-key-history.json`. A state without `key_history` belongs
to that history if one of its keys signs the checkpoint. Discarding every such state that does not verify would be simpler, but a
reader that merely lacks a key would then miss a rollback.

**Cost.** One more file in such a profile. A `join` of 0.5.0 does not write it; delete the state file after such a join.

**Test.** `TestReplacedKeyHistoryDiscardsAStateWithoutAKeyHistory`.
