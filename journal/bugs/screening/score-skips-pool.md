# `site score` silently skipped the pool while a table had no view

**Found by.** The independent check of 0.5.0 (a model), in the site area.

**Symptom.** A site with every label swapped passed without a warning, and its batch was then rejected.

**Cause.** The compared batches came only from the sources of the newest consensus model.

**Fix.** Without a model, it takes the newest unrecalled batches of three other sites from the last 32,768 entries of
the pool log. If it has none, or the download fails, it says so.

**Test.** `TestSiteCommandsReportLocalFaultsBeforeAViewExists`.
