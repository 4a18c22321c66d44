# A lift did not unblock a tabular generator

**Found by** the independent check of 0.5.0 (a model), in its poisoning tests.

**How it showed.** After `suspend --lift`, the first clean batch at the same node blocked the generator again.

**Cause.** The lift cleared only the ledger's block. The node kept the failed result until its next window was full.

**Fix.** From cluster version 4, a lift sets `lift_time_ms` in the site's directory entry, and a node that sees a later time
drops the site's windows. Clearing the result once a batch has carried it was rejected: other nodes' windows and
half-filled ones keep the old rows, and a concurrent duplicate of a registered batch could consume the failure.

**Cost.** Each lift gives the site four empty windows at each node.

**Tests.** `TestLiftEmptiesTheWindowsOnce`, `TestLiftIsPublishedInTheDirectory`.
