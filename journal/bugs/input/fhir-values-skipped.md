# Some types of FHIR value were skipped

**Found by** the independent check of 0.5.0 (a model), in the input cases.

**Symptom.** `valueRange` and `valueRatio` became missing without a report, and only the first coding of a concept was
tried.

**Cause and fix.** The reader lacked these elements. A range with one bound is now a detection limit, and every other
type gives text, which is reported if it is unreadable. The first coding that the column knows is used.

**Cost.** None.

**Tests.** `TestEveryTypeOfFHIRValueIsReadOrReported`, `TestEveryCodingOfFHIRValueIsTried`.
