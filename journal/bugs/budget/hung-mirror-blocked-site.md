# A mirror that did not answer blocked the site

**Found by** an independent tester (a model), with a FIFO in place of a hung network mount.

**Symptom.** `site status` and `site configure --mirror` never returned. A restarted site with an unused generator published
nothing from its used one.

**Cause.** Every use of the budget waited for the mirror under the directory's lock. The fallbacks needed an error.

**Fix.** Resolving, reading and locking the mirror may take 10 s. It then counts as unreachable until that call returns.

**Rejected.** A timeout for the whole update: an abandoned write could later replace a newer ledger. So a mount that hangs
in the middle of an update still blocks that process.

**Cost.** One more read of the mirror for each update.

**Test.** `TestHungMirrorFailsLikeAMissingOne`.
