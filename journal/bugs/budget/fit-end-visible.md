# The exchange saw the second at which a retraining ended

**Found by.** The independent check of 0.5.0 (a model), in the site area.

**Symptom.** The site's periodic requests about its current generator stopped within 0.5 s of the new artifact being
written.

**Cause.** An artifact that waited for its minute already displaced the older one in `maintainArtifacts`.

**Fix.** Until its announcement time, an artifact is skipped. The minute of a replacement, and the time of a table's
first artifacts, still depend on the fit's duration.

**Rejected.** An announcement time chosen from a noisy count was considered, but not built. The count exists only after
the input is read, and the duration of that read depends on the records too: one patient can have any number of rows. So
only a deadline that is fixed before the read, and covers the largest input on the slowest machine, hides it. Every
first `site publish` would wait that long, and a missed deadline would still show.

**Test.** `TestActiveArtifactIsMaintainedUntilItsReplacementIsAnnounced`.
`TestAnnouncementTimeIsIndependentOfTheFitDuration` is expected to fail.
