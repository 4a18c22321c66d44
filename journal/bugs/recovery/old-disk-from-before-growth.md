# One host with disks from before the alliance grew replaces the ledger

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** After a power cut, the first of five hosts started first, with such disks. The pool went from version 6 to 1.

**Cause.** The old log named one voter in each tier, so every voter had answered, and a later epoch began. The intact coordinators copied it
without comparing it with what they knew to be acknowledged. The leader ignored their evidence, because they were no members.

**Fix.** A coordinator refuses such a copy, and a leader takes evidence from any coordinator that was not removed. Each coordinator records an
acknowledged position in its profile after each change of the voters, and no epoch begins with a log that lacks one.
[The design](../../evidence-outranks-order.md) has the failed attempts, and the limit for a profile that is rolled back too.

**Cost.** One synced file, `replica-voters`, for each change of the voters. Two histories that have both served need the operator.

**Tests.** `TestHostWithDisksFromBeforeTheGrowthBeginsNoEpoch`, `TestLaterEpochReplacesNoLogWithAnAcknowledgedEntryThatItLacks`,
`TestCoordinatorRemembersAChangeOfTheVotersThroughARollback`, `TestSchedulesWithGrowth`, and the mutant and planted bug `forget-changes-of-voters`.
