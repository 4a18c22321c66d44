# One patient's image with the name of a part refuses a table

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With the parts `labs/0` and `labs/1`, `site train` refused if the first pixel of the intact mask `masks/1` was 0, and
trained otherwise (2 of 2 runs each). This is a regression from [reporting a directory's only part](zeroed-only-part-omitted.md).
0.5.0 does not read this layout.

**Cause.** `resemblesPart` needs two signs, but a part's whole name also has its extension, so it suffices in any directory.

**Fix.** A name of only digits does not count as a part's name.

**Test.** `TestMaskWithTheNumberOfAPartIsNoZeroedPart`.
