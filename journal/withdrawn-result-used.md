# A result that a later `W` or `D` record withdrew was used

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A long file had lactate 9 at 08:00 as `F`, the same as `W`, and 1 at 09:00. The row got 9, without an issue.

**Cause.** `encodeKeys` skipped only the withdrawing record.

**Fix.** The collector logs each result. `applyWithdrawals` removes those that a later record with the same patient, row, code,
minute and value (or no value) withdraws, and selects the cell again. It reports `withdrawn_result`, because the record may have
deleted only a duplicate. Without a time, or if the withdrawal comes first, the result stays with `ambiguous_withdrawal`. Neither
issue fails a command, and a withdrawal reaches only its own patient's row. `X` withdraws nothing, and FHIR keeps its rule by `id`.

**Cost.** 16 bytes per mapped result while a long file with `status` is read.

**Limit.** The withdrawn record still supplies its row and its other fields, such as the label. A withdrawal with another time or
value matches nothing. `TestWithdrawnRecordSuppliesNoLabel` is expected to fail.

**Test.** `TestWithdrawnResultIsNotUsed`.
