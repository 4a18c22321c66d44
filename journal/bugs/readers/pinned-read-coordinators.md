# Two pinned reads needed a coordinator

Found by the independent check of 0.5.0 (a model), in the clients.

**Symptom.** With every coordinator down, `pool show --version N` failed, and so did the first read of a new profile.

**Cause.** The command asked the leader for the tables. `join` saved no storage address.

**Fix.** The command lists the version's tables. `join` saves the addresses for a reader or an auditor. A profile without
them also asks its cache, and takes only the addresses from it.

**Tests.** `TestPoolCommandsGiveExactlyTheirVersion`, `TestNewProfileReadsWithoutCoordinators`.
