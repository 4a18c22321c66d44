# `abandon-lost-files` gave up the files of a running node with a retired certificate

**Found by** a tester of 0.8.0's fixes (a model).

**Symptom.** A storage node with the only shards missed a rotation, and a restore lost that rotation. The node ran, but the status
showed it as unavailable and advised `abandon-lost-files`, which gave up 3 of 3 files.

**Cause.** The test for a running holder was a successful call. That also needs a trusted certificate, a node that can authorize
the operator, and a working catalog.

**Fix.** A holder runs if it answers a TLS handshake under its name. `abandon-lost-files` asks before each page and between the
groups of a page, and refuses. The status shows the node as running with a refused certificate, and names `rotate-keys`.

**Cost.** While a holder's host drops packets, an abandonment takes up to twice as long. A stolen node blocks it until that
node is stopped, or its address is blocked.

**Not done.** The node does not rejoin by itself. One that was removed as stolen before the lost rotation has the same files and
address, and the restored ledger is the same, so only the operator can tell them apart.

**Test.** `TestNoFileIsAbandonedWhileItsHolderRunsWithARetiredCertificate`.
