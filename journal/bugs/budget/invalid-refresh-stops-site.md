# A generator that drew no valid batch replaced a working one

**Found by** the independent check of 0.7.0 (a model), as two finds.

**How it showed.** After a refresh from swapped columns, every release failed while `site status` said "ready to publish". The repeat of an accepted release failed too.

**Cause.** Neither the activation nor the status drew a row, and a repeat looked up its first outcome only after some codes.

**Fix.** Loading a generator of a table with constraints draws one batch, before its charge leaves the site. After a failure, schedules keep the generator that was used
last, and the status fails with the cause. A repeat also looks up its release after `invalid`.

**Test.** `TestGeneratorThatDrawsNoValidBatchIsNeitherChargedNorReady`.
