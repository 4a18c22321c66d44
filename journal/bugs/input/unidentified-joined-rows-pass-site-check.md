# `fill_down` or `missing` lets joined rows without a patient ID pass `site check`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A Parquet file of 1,200 positive labels, joined by a unique accession number, had a null patient ID in every second row.
With `fill_down: [patient_id]`, 600 of them became the default. `site check` and `site train` exited with 0 (4 of 4 fits). The only issue
was `unmatched_key`, which the correct export has too. This is a regression from [filling joined files](joined-file-is-not-filled-down.md).
IDs of `UNKNOWN` with `missing: [UNKNOWN]` lose the same labels and pass too, but list `malformed_record`. 0.5.0 reads all 1,200 in both cases.

**Cause.** `fillColumn` gives the row to the patient above, who has no record with its key, so `blank_joined_id` does not apply.
`indexBlock` takes an ID that `missing` lists for an unreadable one, which fails no check.

**Fix.** `site check` fails with `blank_joined_id` for an ID that is listed under `missing`, and for a filled row whose key only
unmatched records of other patients have. Training [still loses these labels](blank-joined-ids-escape-the-input-check.md).

**Cost.** One map entry for each key of a filled row. A correct export can fail if a rare visit number matches no record.

**Test.** `TestUnidentifiedJoinedRowIsReadOrFailsSiteCheck`.
