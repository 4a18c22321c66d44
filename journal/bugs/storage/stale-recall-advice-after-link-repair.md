# Recalls are advised after the link to the leaving holder is repaired

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `remove-node` said "repair that link, and recall nothing; then repeat this command". Repeated within a second of the repair,
it advised recalling 2 to 10 intact batches (4 of 4 runs). It succeeded if repeated after 15 s. If one added node had a full disk,
`alliance status` still advised recalls after 15 s (2 of 2 runs).

**Cause.** `describeLostBatches` combines a current `reachable_nodes` with an older `lost_batches`. `monitorLostFiles` renews that list
once a second, and never while `Synchronize` fails.

**Fix.** A node records a lost file's silent holders, and omits it from `lost_batches` once one of them is reachable.

**Test.** `TestBatchIsNotReportedAsLostOnceItsSilentHolderIsReachable`.
