# A site that restarted without its mirror neither published nor scored

An independent tester of the clients (a model) unmounted the mirror's disk and restarted the site. Its publishes ended as
`outcome_unknown`, and another site's release stayed pending without its score.

**Cause.** Loading any generator or reference reconciled the ledgers, which locks the mirror even with nothing to merge.

**Fix.** `ensureCharged` needs no ledger for a charge that both the receipts and the exchange's account hold. A receipt is
written only after the ledger and the mirror. An uncharged artifact still needs the mirror, as did any during
[a restore of the exchange](restore-stops-site-without-mirror.md). That failure is now a refusal, so a repeated release returns its first outcome.

**Cost.** None measured. `site status` still fails while the mirror is unreachable, because the budget cannot be read.

**Test.** `TestOnlyChargedArtifactsLoadWithoutTheMirror`.
