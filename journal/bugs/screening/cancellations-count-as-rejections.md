# An operator's cancellations slowed an honest site

**Found by** the independent check of 0.5.0 (a model), twice.

**How it showed.** A recall or a removal cancelled 20 or 32 pending releases, and the site could then publish one batch in
512 s, in every table.

**Cause.** `cancelRelease` shared the path of a panel's rejection, penalty points included.

**Fix.** From cluster version 4, a rejection by a recall, a suspension, a removal, a restore or a lost quorum adds no points.
It is still a rejected release in the counts. Points from before the upgrade stay until a lift.

**Test.** `TestCancelledReleasesDoNotLimitThePublisher`.
