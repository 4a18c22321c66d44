# A correct export was refused if two facilities used one range of record numbers

**Found by** an independent tester (a model).

**Symptom.** 6,000 people with unique ids failed with `conflicting_identity`, and `site train` refused. So did an export
whose `MR` was `REDACTED`. 0.5.0 trained on both.

**Cause.** Two birth dates under one `MR` were taken for a correction, whatever the genders and assigners.

**Fix.** Two patients who differ in both birth date and gender are different people. The `assigner` separates
identifiers without a system. Words such as `REDACTED` are placeholders.

**Rejected.** Adding the assigner to the patient ID, which would split a person if only some Bundles name it.

**Cost.** Two ids with one `MR`, one gender and no assigner still fail, because they may be one person with a corrected
birth date. The advice now names the missing system.

**Tests.** `TestTwoPeopleWithOneIdentifier`.
