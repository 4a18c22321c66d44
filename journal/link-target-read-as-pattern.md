# The target of a link in `--input` is read as a pattern

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `current` was linked to `Labs [2024]`. For the quoted pattern `current/scripts/../export/*.csv`, `site check` and `site train`
failed with `no such file or directory`. 0.5.0 read the files. This is a regression from [resolving `--input`](input-beside-a-linked-directory.md).

**Cause.** `resolveParents` puts the link's target into the pattern without escaping it, so `filepath.Glob` takes `[2024]` for a character class.

**Fix.** None yet.

**Test.** `TestLinkTargetWithBracketsIsNoPattern` is expected to fail.
