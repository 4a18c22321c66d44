# A skipped file fails the read if a join supplies its patient IDs

**Found by** a developer (a model), while fixing [the notation of joined files](joined-parts-share-first-notation.md).

**Symptom.** One of several input files lacked a column, and a join supplied the patient ID. `ReadUsableFiles` returned that file's
error instead of skipping it if the joined file was Parquet, or if the skipped file had a rounded join key. So one patient's file
could decide whether training ran: `site train` exited with 1 for a Parquet join, and with 0 for the same join as CSV.

**Cause.** `readPatientIDs` passed `joinBlock` an `encodedBlock` without `isSkipped`, and loaded the joins without a
`binaryKeyChecker`. The Parquet reader recovered both panics as errors.

**Fix.** Every caller of `joinBlock` uses `newEncodedBlock`, and `readPatientIDs` has its own checker.

**Test.** `TestSkippedFileCountsThePatientsThatAJoinSupplies`.
