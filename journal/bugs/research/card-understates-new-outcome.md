# The card understated a new outcome

**Found by** a tester of 0.8.0's development (a model). `pool show` gave the classes 19.5% and 5.5%, for 78% and 22%.

**Cause.** It divided by all rows, including those of a revision without the outcome.

**Fix.** It divides by the rows that have a class.

**Test.** `TestCardGivesClassSharesAmongTheRowsThatRecordTheOutcome`.
