# A site that the backup lacks blocked the default view

**Found by** a tester (a model) of [catalog recovery](../../catalog-recovery.md), before its release.

**Symptom.** After a restore that kept a batch of a site that the backup lacked, the ledger refused every model, and storage nodes
refitted five times a second. `suspend` and `recall --all` refused the site. Its kept batches were not charged when it joined again.

**Cause.** The ledger counted the site as a publisher, but storage nodes fit only members. Sanctions and charges needed an account.

**Fix.** From cluster version 6, a publisher that is no member does not count toward a model's coverage. The recovery records such a
site and its generators. It can be recalled, and suspended, which refuses its invitation and join. Its join charges those generators,
raises the cap if they exceed it, and reviews the views. The auditor accepts a recall of a site that has not joined a restored pool.

**Limits.** A backup of 0.7.0 needs the raise to cluster version 6 first. A fitter still retries a refused model without a delay.
Charges that no kept batch names, such as references, come only from the site.

**Test.** `TestNewPoolSanctionsAndChargesASiteThatTheBackupLacks`.
