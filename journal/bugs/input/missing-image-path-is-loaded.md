# An image path that `missing` lists is loaded

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** In a manifest of 6,000 patients, the 2,400 without a scan had the placeholder `0.png`, which was also a real patient's
file. The mapping listed it under `missing`, for all columns or for the image. `site check` and `site train` exited with 0, without an
issue, and the batch was accepted. A marker that only this scan had was at 135 to 139 of 255 in its mean, against 82 in the other scans
(5 of 5 runs). With blank cells, it was at most 88. 0.5.0 does the same.

**Cause.** `encodeImages` ignores `missing`, although the reference applies it to any field, and `validate` accepts it for an image.

**Fix.** A row whose path is listed is dropped as `unreadable_image`, like one with a blank path. The comparison ignores case, padding
and the kind of slash, but no digit: `7` and `007` are different files.

**Cost.** The patient whose real file has the placeholder's name loses that row too.

**Test.** `TestImagePathListedAsMissingIsNotLoaded`, `TestEitherMissingSettingDropsAnImageLikeABlankPath`.
