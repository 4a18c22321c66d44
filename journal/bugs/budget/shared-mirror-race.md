# Two copies of a site that shared a mirror both fitted beyond the cap

**Found by.** The independent check of 0.5.0 (a model), in the site area.

**Symptom.** Two simultaneous runs of `site train` spent epsilon 4 under a cap of 2.

**Cause.** Each copy locked only its own directory while it rewrote the mirror.

**Fix.** Every access to the mirror also locks a file beside it.

**Cost.** The mirror's directory must be writable and support file locks.

**Test.** `TestCopiesThatShareAMirrorCannotOverspend`.
