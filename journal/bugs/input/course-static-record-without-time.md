# A static record was omitted for lacking a time

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** MEDS's static records have no time, so their column was blank and the export was refused.

**Cause.** Every row needed a time.

**Fix.** Rows without a time, and then the latest early ones, supply the static values that a course lacks. Such a row
is a fault only if it also has a measurement or the event.

**Wrong turn.** Without its `blank_group_key` issue, an untimed record continued the row of the line above, so another
patient's line between them changed the result. An ungrouped record is now never continued.

**Tests.** `TestStaticValueNeedsNoTime`.
