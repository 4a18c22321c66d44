# The recall of a generator rate-limited the site's next one

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** A schedule that kept using the recalled generator brought its site to one batch in 512 s.

**Cause.** Only releases that were pending at the recall counted as cancelled. Later ones counted as rejections by a check.

**Fix.** From cluster version 6, they are cancelled too.

**Left.** The schedule still sends those batches, which use the site's quota.

**Test.** `TestReleasesOfARecalledGeneratorDoNotLimitThePublisher`.
