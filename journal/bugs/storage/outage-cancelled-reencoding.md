# An outage of the coordinators cancelled the re-encoding that frees space

**Found by** an independent tester of the core (a model).

**How it showed.** A node's space became low during an outage of 8 s. No file was re-encoded until the nodes restarted.

**Cause.** Without a leader no node is responsible for any file, and each node's cursor moved past the files of other nodes.

**Fix.** The cursor stops at the first file that still needs a larger k, whoever is responsible. That also covers a node that
dies with its share undone.

**Cost.** While such a file is left, each pass lists the layouts after it again.

**Test.** `TestOutageOfTheLedgerOnlyDelaysTheReencodingThatFreesSpace`.
