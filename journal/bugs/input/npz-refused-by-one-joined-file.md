# One patient's joined file refuses an `.npz` export

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A mapping had `image: {source: path}`, and joined `ids_*.csv` for the patient ID. One of those files held
one patient and an unused field `comment`. If it sorted first, `site check` and `site train` refused the export for the
missing column `path`; otherwise they read all 20,000 patients. 0.5.0 reads it. This is a regression from [the rule for
default arrays](npz-source-falls-back-to-labels.md).

**Cause.** `allowsDefaultArray` refuses if `listJoinedFields` finds any unread field, and that reads only each join's
first file.

**Fix.** A join's unmapped fields decide nothing. A `source` that names no field is refused if a join has no mapped
field at all. Every file of a join must already have the same mapped fields.

**Rejected.** Counting only the fields that all files of a join share. One patient's file without a field would then
turn a refusal into training.

**Cost.** If a join supplies another mapped field, such as the patient ID, a misspelled `source` for one of its fields
falls back to `labels` or `images` as in 0.5.0, and [fails `site check`](npz-misspelled-source-beside-id-join.md).

**Test.** `TestUnusedFieldOfOnePatientDoesNotRefuseANumPyFile`.
