# An isolated node keeps serving a revoked key

Found by the independent check of 0.2.0 (a model). It is open.

**Symptom.** A storage node or cache that reaches no node which knows of a suspension or revocation keeps serving pinned
versions to that key, until its certificate expires.

**Cause.** The node authorizes from its last directory, because a pinned read must work without coordinators.

**Why no fix is possible.** Take two runs: every coordinator is down, or they are behind a partition and revoke a key. The
node receives the same messages in both, so it answers alike. It must serve in the first, so it serves in the second. An
expiring directory would bound the exposure, but would end pinned reads in an outage of that length. Asking a majority of
the storage nodes would end them on a partitioned node or cache, and that majority need not know either.

**Test.** `TestIsolatedNodeRefusesASuspendedMember`, an expected failure.
