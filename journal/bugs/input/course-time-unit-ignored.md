# Minutes were read as hours

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** With `unit: min`, or a header `offset (min)`, the minute 120 was the hour 120, after the course's end.

**Cause.** The time's column had no unit, so the declared one became the target. Derived columns read their time without
any unit.

**Fix.** The time's target is the schema's unit, or the one that its name implies. One encoder reads the input's unit
from the cell, the mapping, the header or the field's name, for courses and derived columns. The mapping may give the
unit of a time that is no column.

**Rejected.** Reading units from the names of all columns: `age_on_admission_day` would be in days. Only the time's name
is read, and a singular unit after a word such as `since` is its origin.

**Tests.** `TestTimeIsConvertedToTheSchemasUnit`.
