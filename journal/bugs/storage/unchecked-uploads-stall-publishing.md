# Uploads of an uncharged generator stalled publishing

- **Found by** the independent check of 0.7.0 (a model).
- **Symptom.** While one site started 32,000 such uploads at each node, other sites' publishes took 33 s or timed out.
- **Cause.** The limit of 64 waiting uploads applied only after the ledger's check. Each upload before it had a timer, an entry in a shared
  queue that outlived its cancellation, and its own call to the leader.
- **Fix.** The limit applies from the head, before the signature. A site has 128 entries in that queue, canceled ones included, and 8 calls
  to the leader.
- **Cost.** The 64 include uploads that wait for their check. An honest site has at most 32.
- **Test.** `TestUploadsBeforeTheLedgersCheckAreBoundedForEachSite`.
