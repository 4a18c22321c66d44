# A corrupt reference stopped scoring unnoticed

**Found by.** The independent check of 0.5.0 (a model), in the privacy area.

**Symptom.** `site status` reported no fault, and the advised `site train` spent epsilon 1 on a generator.

**Cause.** Both read only the artifacts' headers.

**Fix.** Both load the reference. `site status` fails, `--fit auto` replaces it, and the error names `--fit reference`.
A missing model counts as corrupt. `alliance status` still lists such a validator as online.

**Test.** `TestTrainReplacesACorruptReference`, `TestSiteCommandsReportLocalFaultsBeforeAViewExists`.
