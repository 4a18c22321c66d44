# A removed site's repeat of an accepted release was refused

The independent check of 0.5.0 (a model) found this in its history area. The site had trained again, and was removed from the table
before the new generator was charged.

**Cause.** The repeat used the newest generator, whose charge was `forbidden`. The site looked for a first outcome only
after three other codes.

**Fix.** It also looks after `forbidden` and `over_quota`. A first outcome that is returned for other rows used to pass
for a new success; `site publish` now warns of it on standard error. A field in the release was tried first. The reproduction
refused it, because a repeat must equal the first outcome.

**Cost.** One lookup after such a refusal.

**Test.** `TestRefusedRepeatReturnsTheFirstOutcomeAndSaysSo`.
