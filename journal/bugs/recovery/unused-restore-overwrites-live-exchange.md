# An unused restore replaces the running ledger

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** The operator restored one coordinator to a new pool ID, and the exchange recovered without it. When it started later, the pool went
from version 50 to 16.

**Cause.** A higher lineage outranked every log, and counted every entry of a lower one as given up, for ever.

**Fix.** The restore records the epochs that it has seen, and lapses at a later one. [The design](../../evidence-outranks-order.md) has the
options and the failed attempts. Garbage collection made the loss permanent: after the switch, the next scrub deleted the shards that the new
ledger lacked, 28 in the test. A storage node now spares them while it holds the earlier log, as its archive or in `data/discarded`.

**Cost.** A restored coordinator waits 2 s at its first start if a node is silent. Reports and membership entries have a new field, which
0.7.0 ignores. After a new pool ID, orphaned shards stay until `data/discarded` is deleted.

**Tests.** `TestUnusedRestoreLapsesOnceTheEarlierHistoryServes`, `TestSecondRestoreLapsesOnceTheFirstServes`,
`TestShardsOfAReplacedLedgerStayAsLongAsItsLog`, `TestSchedulesWithRestores`, `TestLineageModel`, and the planted bug `restore-never-lapses`.
