# One person counted as several patients

**Found by** the independent check of 0.5.0 (a model), in ten cases of the input area.

**Symptom.** With one FHIR Bundle for each visit, 5,000 people became 30,000 patients, which multiplies their epsilon.
IDs also split by a reference's version or host, scientific notation, a thousands period, Parquet's UUID type, a rounded
float and a wrong encoding. `#subject` and `Device/1` merged different subjects.

**Cause.** The ID was normalized as text, without its type, its file's notation or its Bundle. FHIR references had two
parsers.

**Fix.** `parsePatientID` derives the identity from the typed cell, for records, `fill_down` and joins. The FHIR reader
resolves a subject within its own line first. An ID that may have lost digits or characters is dropped and reported.
Scientific notation is exact if it has every digit, or has the form that Java or R writes; `1.23457e+06` has neither.

**Rejected.** Resolving a URN across lines: FHIR scopes it to its Bundle, and one patient's Bundle could rename another.

**The split.** A changed identity can move a patient between the generator's 80% and the reference's 20%. The accounting
does not rely on that split: `Train` charges the sum of both costs, and the ledger adds up every charge
(`TestCheckIsFreeAndTrainFitsOneReference`). An artifact that was fitted on split identities keeps its weaker guarantee.

**Cost.** An export whose IDs are all floats from 2⁵³, or not UTF-8, must be exported again or needs `encoding`.

**Tests.** `TestPatientIDsInText`, `TestTypedPatientIDs`, `TestSubjectOfAnObservationIsResolved`.
