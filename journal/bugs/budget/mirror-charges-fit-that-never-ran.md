# With a mirror, a full disk charged a fit that never started

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** The command failed on the local ledger, and the next merge copied its charges from the mirror.

**Cause.** Each copy was written and replaced in turn.

**Fix.** The settings and both copies are written and synced first, and only then renamed, the mirror first.

**Left.** A rename that fails after the mirror's still charges the fit. It needs no space.

**Test.** `TestFullDiskBesideAMirrorChargesNothing`.
