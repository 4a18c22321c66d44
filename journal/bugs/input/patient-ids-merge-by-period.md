# The IDs 1.001 and 1001 merged silently

**Found by** a tester (a model).

**Symptom.** Two people with these IDs were one patient. 0.5.0 kept them apart.

**Cause.** Without `decimal`, the period is a thousands separator, so that one person never counts as two.

**Fix.** If both spellings occur in the input, their rows are omitted and counted until `decimal` selects a reading.

**Tests.** `TestIDsThatDifferOnlyByAPeriodAreOmitted`.
