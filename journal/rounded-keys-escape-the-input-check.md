# Patients who lose every row to a rounded key escape the input check

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Float32 visit IDs passed 2²⁴ after 3,000 of 30,000 patients. `site check` failed, but `site train` spent
epsilon 2 on the 3,000. It refuses if the same patients lack a label. Before rounded keys were dropped, all 30,000 were
read.

**Cause.** `joinBlock` skips the record before the collector counts its patient, so `Losses` omits them.

**Possible fix.** Count these patients as unusable, like those with an unreadable image.

**Test.** `TestPatientWithOnlyRoundedKeysCountsAsUnusable`.
