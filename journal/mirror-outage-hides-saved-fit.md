# `site train` fails without saying that it saved the fit

**Found by** an independent tester (a model). Not fixed.

**Symptom.** The mirror's directory vanished during a fit. `site train` stored both artifacts, exited with 1, and printed only
"read budget mirror: ...; mount its disk". Mounting it and repeating the command spent epsilon 1 more. 0.5.0 lost the fit, and said so.

**Cause.** `fitArtifacts` ends with `GetBudget`, which needs the mirror, and returns its error unchanged.

**Possible fix.** Print the artifacts and a warning, and exit with 0.

**Test.** `TestTrainReportsArtifactsThatItSavedWithoutTheMirror`.
