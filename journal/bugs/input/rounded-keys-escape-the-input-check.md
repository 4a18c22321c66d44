# Patients who lose every row to a rounded key escape the input check

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Float32 visit IDs passed 2²⁴ after 3,000 of 30,000 patients. `site check` failed, but `site train` spent
epsilon 2 on the 3,000. It refuses if the same patients lack a label. Before rounded keys were dropped, all 30,000 were
read.

**Cause.** `joinBlock` skips the record before the collector counts its patient, so `Losses` omits them.

**Fix.** These patients count once as unusable, like those with an unreadable image.

**Limit.** If the rounded key is what supplies the patient ID, the record counts as no patient, because one patient may have any
number of them. Only the limits on joins and on usable patients then apply to `site train`; `site check` still fails.

**Tests.** `TestPatientWithOnlyRoundedKeysCountsAsUnusable`, `TestRoundedKeysCountEachPatientOnce`,
`TestRoundedKeyWithoutAPatientIDAddsNoPatient`.
`TestRoundedJoinKeysAreNotTrainedOn` shows the limit, and is expected to fail.
