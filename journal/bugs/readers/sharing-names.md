# Delta Sharing returned one column's values for another

Found by the independent check of 0.5.0 (a model), in the clients and their contracts.

**Symptom.** With columns `Ca` and `CA`, `load_as_pandas` returned `CA` twice. A table `antigens.v2` had no valid URL.

**Cause.** Schemas compared names with case, and allowed a period. Delta Sharing does neither.

**Fix.** The leader refuses to register such a table. The check precedes the proposal, so logs replay as before, and
registered schemas still parse. For a registered table with such columns, the gateway refuses Delta Sharing.

**Test.** `TestNamesThatDeltaSharingConfusesAreRefused`.
