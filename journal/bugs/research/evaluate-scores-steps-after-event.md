# `pool evaluate` scored the steps after a course's event

**Found by** the independent check of 0.7.0 (a model). It printed an AUC of 0.96 for a random onset, because antibiotics marked the steps after it.

**Cause.** The event lasts, and `flattenCourses` kept every step with it as a positive row.

**Fix.** The steps after the onset are left out. That alone still gave an AUC of 1 when the treatment began in the step of the onset. So a step now shows only
the measurements of earlier steps, as for `event_probability` and in the example of an early warning. The quality report shares the task. Both print lower figures.

**Test.** `TestEventIsPredictedAtRiskFromEarlierSteps`.
