# A result that a later `W` or `D` record withdrew was used

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A long file had lactate 9 at 08:00 as `F`, the same as `W`, and 1 at 09:00. The row got 9, without an issue.

**Cause.** `encodeKeys` skipped only the withdrawing record.

**Fix.** The collector logs each result. `applyWithdrawals` removes those that a later record with the same patient, row, code,
minute and value (or no value) withdraws, and selects the cell again. It reports `withdrawn_result`, because the record may have
deleted only a duplicate. Without a time, or if the withdrawal comes first, the result stays with `ambiguous_withdrawal`. Neither
issue fails a command, and a withdrawal reaches only its own patient's row. `X` withdraws nothing, and FHIR keeps its rule by `id`.

That first fix left the withdrawn record's other fields, such as the label, in the row. The log now also holds those fields, and
`applyWithdrawals` selects them again from the row's remaining records. This includes a record without a value that a blank withdrawal
matches. A record that supplies several columns is withdrawn only if none of its values remains.

**Cost.** While a long file with `status` is read: 16 bytes per mapped result, including missing ones, 8 per record, and one map entry
for each distinct combination of the other fields.

**Limit.** The row remains, and a field keeps the withdrawn record's value if no remaining record of the row has one. A status withdraws
a result, not a diagnosis, and an export may state the label only once, or join it to a patient's only result. Clearing the field would drop
such patients or give them the default label. A withdrawal with another time or value matches nothing.

**Tests.** `TestWithdrawnResultIsNotUsed`, `TestWithdrawnRecordSuppliesNoLabel`, `TestOtherFieldsPreferRecordsThatAreNotWithdrawn`,
`TestRecordWithARemainingValueSuppliesItsFields`.
`TestWithdrawalWithAnotherTimeOrValueIsAppliedOrReported` is expected to fail.
