# One person's record numbers at two facilities fail `site check`

**Found by** an independent tester (a model).

**Symptom.** 30 of 3,000 people, each with one `id` and a year of birth, had Bundles from two facilities. Each `MR` had its
facility's assigner and no system. `site check` failed with `conflicting_identity`. It passes with systems, and 0.5.0 passed.

**Cause.** `isOtherPerson` compared only `System` to count a mismatch, and only an equal day of birth outweighed another `MR`.

**Fix.** Identifiers whose assigners differ are no mismatch, like those of two systems. The exception is a number that is the
patient ID, which omits the assigner and so may merge two people.

**Tests.** `TestRecordNumbersOfTwoAssignersMayBeOnePersons`, `TestRecordNumberOfTwoAssignersMustNotBeThePatientID`.
