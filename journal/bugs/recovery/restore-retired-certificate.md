# A restore never finished if a storage node had a retired certificate

**Found by** the independent check of 0.5.0 (a model), area operator.

**Symptom.** `resume` refused for good.

**Cause.** The leader served nobody until the node answered, and the node needed a new certificate from the leader to
answer.

**Fix.** The leader reissues the certificates of storage nodes once it has replayed the newest archive that it can
reach.

**Cost.** None.

**Test.** `TestRestoreReissuesTheRetiredCertificateOfAStorageNode`.
