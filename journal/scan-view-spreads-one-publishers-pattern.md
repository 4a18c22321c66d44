# The shared noise puts one publisher's pattern into all of the scan view

**Found by** an independent tester (a model). Not fixed.

**Symptom.** One of six publishers added the wave (9, 14), with norm 110, to its rows. Its deviation was 0.9. The mean square along
the wave rose by about 960 in the published rows, by about 3,100 in the view, and by 240 in that of 0.5.0. It is equal in all classes,
and no backdoor through it was shown.

**Cause.** [The shared noise](scan-view-common-class-backdoor.md) follows the publishers' shifts before any filter or winsorizing,
and exclusion scores only the lowest 14×14 frequencies. `TestTemplatesOmitAPatternThatOneOfThreeHoldersVaries` now compares two
classes, so it cannot see this. Its earlier assertion measures 20,072 against a limit of 2,666, and 355 without the noise.

**Possible fix.** Size the noise by the shift that remains in the templates, or state this cost under the view's limits.

**Test.** `TestSharedNoiseOmitsAPatternThatOneOfThreeHoldersVaries`.
