# After a clock error of 301 to 364 days, the exchange does not start again

**Found by** a tester of 0.8.0's development (a model).

**Symptom.** With all clocks 320 days ahead, the storage nodes renewed their certificates. After the correction and a restart, the exchange did not serve.

**Cause.** The certificates were not valid yet. Their reissue waited for an acknowledged read, which needed the same nodes.

**Fix.** `reissueCertificate` treats a storage node's future certificate like a retired or expired one, and needs no acknowledgment for it.
The node retries every 500 ms instead of every minute.

**Test.** `TestExchangeRestartsWithStorageCertificatesThatAreNotValidYet`.
