# A manifest behind a link reads its images from another directory

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `current` was linked to `exports/2024/lists`, whose manifest named `../images/a.png`. With `--input
current/m.csv`, `site check` and `site train` used `images/a.png` instead of `exports/2024/images/a.png`, and succeeded.
0.5.0 does the same.

**Cause.** `resolvePath` removes `..` lexically, as it does for [a joined file](join-beside-a-linked-mapping.md).

**Fix.** That of [joined files](join-beside-a-linked-mapping.md).

**Test.** `TestImagePathFollowsTheParentOfALinkedDirectory`.
