# A reader went on silently with an outdated model

Found by a model that compared the documents of 0.5.0 with the code.

**Symptom.** When the fit for a site's first batch kept failing, readers stopped waiting and got no warning.

**Cause.** `list-pending-models` dropped the table, so the client took the model for current.

**Fix.** The answer lists it in `blocked_tables`, and clients warn as they do after a timeout.

**Test.** `TestReaderIsToldThatAFailingFitLeavesAnOutdatedModel`.
