# `site status` exited 0 at a site that could not publish

**Found by.** The independent check of 0.5.0 (a model), in the site area.

**Symptom.** With a corrupt generator or schema, or after `site pause`, it printed "ready to publish". `site publish`
called the first two `outcome_unknown`.

**Cause.** It read only the artifacts' headers, and a paused mode was a warning.

**Fix.** It loads the schema and the generator in use, and a paused mode is a failure. `site publish` reports an
unreadable file as `not_found`.

**Cost.** A monitor of the exit status now alerts during a planned pause.

**Test.** `TestSiteCommandsReportLocalFaultsBeforeAViewExists`.
