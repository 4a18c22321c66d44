# A redundant join refuses an `.npz` file

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A manifest's mapping had `source: path` for the image, and a join for the patient ID. An `.npz` file with
its own patient IDs was refused, although no field was unmapped. 0.5.0 reads it and reports `unused_join`. This is a
minor regression from [ignoring a join's unmapped fields](npz-refused-by-one-joined-file.md). The reference states the
rule.

**Cause.** `allowsDefaultArray` refuses an unused join even if it has no field of which `source` could be a misspelling.

**Fix.** A join refuses the default array only if it has no mapped field beside its key, whichever file supplies that
field.

**Cost.** A misspelled `source` for another field of a redundant join [fails only `site
check`](npz-misspelled-source-beside-id-join.md).

**Test.** `TestRedundantJoinDoesNotRefuseANumPyFile`.
