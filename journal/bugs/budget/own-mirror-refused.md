# A site in a new directory could not use its own mirror

**Found by.** The independent check of 0.5.0 (a model), in the site area.

**Symptom.** After `invite --new-key` and `site join`, `site configure --mirror` failed with "the budget ledger of
another site".

**Cause.** The mirror's owner was the signing key, which a new directory replaces.

**Fix.** A ledger also names the pool and the site, and either that or the key identifies its owner. A mirror without
them, or from an earlier pool ID, is accepted if it shares an artifact with the local ledger, which `site run` fills
from the exchange.

**Rejected.** Accepting any mirror: a mistyped path would spend another site's epsilon here for good.

**Test.** `TestSiteWithANewKeyUsesItsOwnMirror`, `TestCommonArtifactIdentifiesAMirrorWithoutAName`.
