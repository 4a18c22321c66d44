# Usual spellings of times were unreadable

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** A step at 24:00 was dropped, with advice that could not help.

**Cause.** Go's parser has no hour 24, and no layout had a zone's name.

**Fix.** The hour 24, more clock and offset forms, and the names of the mapping's `time_zone` are read. The advice names
the fix for the others. A Unix time such as 1709120410 is no longer an hour of 1709. Integer codes are read from `1e+05`
and `50,983`.

**Rejected.** A table of abbreviations: CST, IST and PST each name several zones.

**Tests.** `TestUsualSpellingsOfOneInstant`, `TestIntegerCodesInANumbersFormat`.
