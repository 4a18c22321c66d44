# Foreign data that names no alliance still stops the exchange

**Found by** a developer (a model), while [binding data directories](data-directory-of-another-alliance.md).

**Symptom.** Release 0.5.0 founded both a trial and an alliance. After the upgrade, a storage node started with the trial's `data`,
which 0.6.0 had never opened. The node accepted it, and the leader refused all requests and advised a restore. That restore kept
the ledger, and `resume` named the node. A coordinator with such data joined the group.

**Cause.** Data from 0.5.0 or earlier names no alliance until its first key rotation, so it looks like an honest old disk, which
must open. The same holds for a replica of 0.6.0 that has lost its marker. An alliance founded with 0.6.0 refuses data from
earlier releases only until it retires its founding keys. A node that accepts such data marks it as its own.

**Fix.** None. The leader cannot ignore one node's objection, which may be the only evidence of lost commands. It could compare
the first pool log entries as a restore does. Replicas would need that in their messages, or a foreign one can be elected.

**Test.** `TestUnidentifiedForeignArchiveDoesNotStopTheExchange` is expected to fail.
