# A restore discarded an acknowledged remove-node

**Found by** a tester (a model).

**Symptom.** A node that was removed in step 3 returned when a newer archive was replayed.

**Cause.** A roll forward replaces the whole state.

**Fix.** The restored state records its target nodes, and each roll forward repeats the changes since, in the same
transaction.

**Cost.** One record in the ledger.

**Test.** `TestRemovalDuringARestoreOutlastsTheReplayOfAnArchive`.
