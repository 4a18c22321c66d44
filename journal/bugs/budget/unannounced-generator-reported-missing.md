# With `--announce-at`, `site publish` advised another fit

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** A site whose only generator was delayed was told that it had none, while its status was "ready to publish".

**Cause.** The lookup saw only announced artifacts, and the status all of them.

**Fix.** Both use `selectAnnounced`, and report the delay if it leaves no generator.

**Test.** `TestDelayedFirstGeneratorIsNeitherMissingNorReady`.
