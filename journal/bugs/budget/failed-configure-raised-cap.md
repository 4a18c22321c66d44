# A failed `site configure` raised the local cap

Found by a tester (a model).

**Symptom.** With the mirror unmounted, `site configure --epsilon-cap 9` exited with 1. After a new mirror was named, the
cap was 9, and a fit ran above the confirmed cap of 2.

**Cause.** `SetCap` wrote the settings before the mirror, which is right only for a lower limit.

**Fix.** It writes the lower limits, then the mirror, and then the higher limits. Its error states the resulting cap. If
only the final budget report fails, the command says that the settings are saved.

**Test.** `TestSetCapWithoutTheMirrorOnlyLowersLimits`.
