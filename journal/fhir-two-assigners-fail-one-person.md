# One person's record numbers at two facilities fail `site check`

**Found by** an independent tester (a model). Not fixed.

**Symptom.** 30 of 3,000 people, each with one `id` and a year of birth, had Bundles from two facilities. Each `MR` had its
facility's assigner and no system. `site check` failed with `conflicting_identity`. It passes with systems, and 0.5.0 passed.

**Cause.** `isOtherPerson` compares only `System` to count a mismatch, and only an equal day of birth outweighs another `MR`.

**Possible fix.** Count no mismatch between identifiers whose assigners differ.

**Test.** `TestRecordNumbersOfTwoAssignersMayBeOnePersons`.
