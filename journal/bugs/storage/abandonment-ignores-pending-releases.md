# An abandoned pending batch entered the pool

**Found by** the independent check of 0.7.0 (a model), twice.

**Symptom.** Validators scored the summary of a release whose file had been abandoned. The ledger accepted it, every later
version was unreadable, and the status passed. Releases without a summary stayed pending for ever.

**Cause.** A storage node knew a batch only by its pool entry, and ignored every abandoned layout.

**Fix.** The node also asks the leader for the pending releases. At cluster version 6, one command marks the file and
settles each listed release by its state at that moment: it rejects a pending one without a penalty, and recalls an
accepted one. The event names the file, and the audit accepts a rejection without scores only for that release's own file.
An abandoned file is reported as lost while a release needs it, so a repeat repairs what 0.7.0 left.

The ledger could have rejected every pending release of an abandoned layout by itself. But only catalogs know that a
packed file is in a second stripe, so it would have rejected readable batches, and missed one that was accepted just
before the command.

**Cost.** A new command and event field. While files are unreadable, each node lists the pending releases once a second
for each 1,024 files. After each start, a node checks every abandoned file once. Version 5 keeps the separate commands,
because the version cannot rise while most storage nodes are dead, and their removal may need an abandonment.

**Test.** `TestAbandonmentRejectsPendingReleases`, `TestAbandonedFileIsListedWhileAReleaseNeedsIt`,
`TestAbandonmentSettlesAReleaseByItsCurrentState`, `TestRejectionWithoutScoresNeedsTheAbandonmentOfItsOwnFile`.
