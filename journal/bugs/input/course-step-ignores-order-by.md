# A step's value depended on the order of the file

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** A newest-first export gave a step its latest value, although `order_by` was set.

**Cause.** `order_by` ordered the records of one exact time, and the rows of a step then merged in file order. Defaults
were applied before that, so they could hide a later value.

**Fix.** The rows of a step merge by `order_by`, then by their exact time, before defaults apply. A wide course takes
`order_by` too, and `time_per` selects the earliest stay if dates order them.

**Tests.** `TestStepHasItsEarliestValueInAnyOrderOfRecords`.
