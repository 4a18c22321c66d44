# A year of birth after 2099 was unreadable

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** Ages were missing in data whose dates are shifted to 2100 and later.

**Cause.** The pattern of a year ended at 2099.

**Fix.** Years, and a workbook's serial dates in a numeric time, are recognized up to 2299.

**Tests.** `TestAgeFromAShiftedYearOfBirth`.
