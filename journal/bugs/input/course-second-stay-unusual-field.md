# Two stays merged unless their field had a known name

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** A second stay's death fell into the first stay.

**Cause.** Only fields with listed names were compared.

**Fix.** Each patient's own records are searched for a restart: see [second stays](../../second-stays.md).

**Tests.** `TestSecondStayIsFoundWithoutItsField`, `TestOneStayIsNoRestartInAnyOrderOfRecords`,
`TestSecondStayOfMergedRecordsWithDerivedColumns`.
