# `audit report` omitted the export's end, and most recalls

The independent check of 0.5.0 (a model) saw no date for the end of the export, and generators whose rows ignored recalls by
release, table or site.

**Cause.** Only `audit verify` printed the time of the last event. The row showed `IsRecalled`, which means that the
generator itself is blocked.

**Fix.** The report prints that time. A row counts the batches that a recall of its table or site covers.

**Still open.** A recall by release ID names no generator, and the verifier keeps no generator for a decided release: that
would take a new index in its checkpoint. Such recalls are listed below the site's rows instead.

**Tests.** `TestGeneratorCountsRecallsOfItsSiteAndTable`, `TestPrivacyOfficerSeesEverySanction`; expected to fail:
`TestGeneratorCountsARecallByReleaseID`.
