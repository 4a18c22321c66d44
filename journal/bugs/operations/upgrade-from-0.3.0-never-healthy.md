# A rolling upgrade from 0.3.0 stopped at its first storage node

**Found by** a tester (a model). No release had the bug.

**Symptom.** `alliance status --nodes-only --wait` reported the upgraded node as repairing, with no shard missing.

**Cause.** The status required a current ledger archive, which a leader of 0.3.0 does not serve.

**Fix.** It requires one from cluster version 2 on.

**Test.** `TestNodeIsFullyRedundantUnderALeaderThatServesNoArchive`.
