# Staff initials blanked values

**Found by** a tester (a model).

**Symptom.** Initials in `crp_operator` made the value missing, and `LT` or `GE` moved it by one level. 0.5.0 ignored
them.

**Cause.** Unknown comparators stopped meaning equal, and PCORnet's letters became comparators.

**Fix.** In an implied field named operator, two or three letters that abbreviate no comparison keep the value, and are
reported as `staff_initials`.

**Not fixed.** The initials `LT` are still a comparator, because only other patients' records show that the field names
staff. If they do, `site check` fails with `ambiguous_comparator`. `TestAmbiguousExportKeepsEveryRow` shows it. Longer
names still give a missing value and `unknown_comparator`.

**Tests.** `TestStaffInitialsKeepTheValue`.
