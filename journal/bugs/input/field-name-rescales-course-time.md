# A word in a field's name rescaled the time

**Found by** a tester of this release's fixes (a model).

**Symptom.** The hours in `icu_day1_hour` or `first_day_offset` were multiplied by 24, without a report.

**Cause.** Any unit of time among a name's words was taken as the field's unit.

**Fix.** A numbered period, such as `day1`, is no unit. A name converts only with one unit that is plural, a final
abbreviation, or the only word before the origin, and does not follow a word such as `first`. Any other word that would
change the time is an error that asks for `unit`. That depends only on the header, the schema and the mapping.

**Cost.** `icu_day` for a time in hours needs `unit`.

**Rejected.** Ignoring doubtful words: `min_offset` may well hold minutes.

**Tests.** `TestDoubtfulWordInANameDoesNotConvertTheTime`.
