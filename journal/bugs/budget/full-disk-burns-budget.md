# On a nearly full disk, each fit paid and stored nothing

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** Eight runs of `site train` took a site from epsilon 2 to its cap of 10.

**Cause.** The ledger fitted on the disk and the generator did not. The first failed write discarded every model.

**Fix.** 8 MiB are reserved in `artifacts/` before the charge, in a file without a name, and released just before the save. A save
that fails all the same is repeated until it succeeds, with a warning each minute.

**Cost.** `site train` waits for the operator instead of failing. A second signal still ends it, and loses the fit.

**Test.** `TestPaidModelWaitsUntilItCanBeStored`. The reservation is shown only by the find's script, since it needs a full file system.
