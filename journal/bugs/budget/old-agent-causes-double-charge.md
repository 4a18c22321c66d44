# An agent of 0.6.0 made one generator cost twice

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** The ledger held four charges for three artifacts, one with an ID that no artifact had.

**Cause.** 0.6.0 computes a wrong ID from a later header, and a merge never replaced an ID. The exchange's record then matched nothing.

**Fix.** A header with a valid MAC replaces its charge's ID if that has none, and absorbs the exchange's record. This also repairs an affected ledger.

**Rejected.** Letting any header replace the ID: two clones of a machine can finish one charged fit, and each would delete the other's charge.

**Test.** `TestHeaderCorrectsAWrongArtifactID`.
