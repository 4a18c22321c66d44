# `Deg. F` was an unknown unit

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** Temperatures were missing, and `factors` cannot express an offset.

**Cause.** Only a few spellings of degrees were listed.

**Fix.** Each usual prefix, including a damaged degree sign, combines with both scales. Any unit may end with a period.

**Tests.** `TestSpellingsOfDegrees`.
