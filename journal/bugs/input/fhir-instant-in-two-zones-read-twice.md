# One Observation in two time zones gave two rows

**Found by** an independent tester (a model).

**Symptom.** Two copies with `2024-03-01T23:30:00-05:00` and `2024-03-02T04:30:00Z`, and no encounter, were two results.

**Cause.** Times and days were compared as text.

**Fix.** Times are compared in UTC, and equal times have no different day.

**Tests.** `TestOneInstantInTwoTimeZonesIsOneResult`.
