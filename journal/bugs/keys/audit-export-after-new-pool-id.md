# After a new pool ID, `audit export --dir` reported authentic parts as unsigned

Found by an independent tester of the operator's tools (a model).

**Symptom.** After a restore under a new pool ID, the error was "the trail head is not signed by pool NEW", which reads as
a forgery.

**Cause.** A head of another pool and an invalid signature shared one message.

**Fix.** The message names both pools, and advises a new directory. The directory does not continue, because one report
describes one pool.

**Test.** `TestExportAfterANewPoolIDNamesTheEarlierPool`.
