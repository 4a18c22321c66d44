# One corrupt artifact header stopped a site

**Found by** an independent tester (a model).

**Symptom.** After one flipped bit in the `.header` of an unused generator, the site neither published nor trained.
`site status` named the file.

**Cause.** `readHeaders` returned no header if one was unreadable.

**Fix.** The file's name is the artifact's ID, which finds its charge in the ledger or the mirror. The charge gives the
table, kind, cost and order, so the artifact stays listed and fails only when it is loaded. If it is a table's newest, no
earlier one is activated in its place, and `site train` replaces it. `site status` warns of each such file.

**Rejected.** Skipping the header would let a generator that it had replaced publish again, and could forget a charge.

**Limit.** If no ledger holds the fit either, as after a rollback without a mirror, the header was the only record of its
cost or order. The site then still refuses to train and to choose a generator. The exchange's copy of a charge has no order.

**Test.** `TestCorruptHeaderLeavesOtherArtifactsListed` now expects the checksum error from loading the artifact, and not from
the listing. Also `TestCorruptHeaderActivatesNoReplacedArtifact`, `TestTrainReplacesOnlyAReferenceWhoseHeaderIsCorrupt`, and the
other tests in `internal/site/state/artifacts_test.go`.
`TestCorruptHeaderThatIsTheOnlyRecordOfAFitStopsTheSite` requires the refusal of the limit.
