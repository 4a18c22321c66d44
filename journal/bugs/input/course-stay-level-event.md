# A flag of the whole stay was an event at its start

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** 1,200 deaths were all at the first step, and the check passed.

**Cause.** No limit compared the times of events.

**Fix.** Events at the first of several steps are reported, and refuse a fit, with noise, if they far exceed the later
ones and those are too few to learn from.

**Rejected.** Moving the event to the last step is right for death and wrong for sepsis. Refusing whenever most events
are at the start would refuse a condition that is usually present on admission.

**Tests.** `TestCheckSeesEveryStepAndRule`.
