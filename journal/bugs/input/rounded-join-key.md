# A rounded join key matched another patient's label

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With visit IDs from 20,000,000 in a float32 Parquet column, 1,896 of 25,432 patients without sepsis got the
label of an adjacent visit. `site check` and `site train` exited with 0. A float64 did the same from 2⁵³.

**Cause.** `parseKey` lacked the test for rounded numbers that `parsePatientID` had. `group_by` therefore also merged
adjacent visits of one patient.

**Fix.** Both use `isRounded`. A record or joined row with a rounded join key is dropped and reported as `rounded_key`,
which fails `site check`. Leaving the record unmatched would give a true case the label's default. In `group_by`, a
rounded field is blank.

**Limit.** One patient can cause the issue, so `site train` applies only its noisy limits. If only the joined file's key
is rounded, the record that the row belongs to is unknown; it is unmatched and gets the default.

**Cost.** Large floating-point keys are unusable even where no two collide. Export them as integers or text.

**Tests.** `TestRoundedKeysMatchNothing`, `TestLargeIntegerKeysMatchExactly`.
`TestRoundedJoinKeysAreNotTrainedOn` shows the limit, and is expected to fail.
