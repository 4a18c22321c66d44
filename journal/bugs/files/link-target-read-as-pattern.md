# The target of a link in `--input` is read as a pattern

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `current` was linked to `Labs [2024]`. For the quoted pattern `current/scripts/../export/*.csv`, `site check` and `site train`
failed with `no such file or directory`. 0.5.0 read the files. This is a regression from [resolving `--input`](input-beside-a-linked-directory.md).

**Cause.** `resolveParents` puts the link's target into the pattern without escaping it, so `filepath.Glob` takes `[2024]` for a character class.

**Fix.** `filepaths.ResolvePattern` escapes the resolved directory, unless the whole path exists. It also escapes the mapping's directory
in a join's pattern, which had the same bug without any link.

**Cost.** The error for a missing file shows the escaped name, such as `Labs [[]2024]`.

**Test.** `TestLinkTargetWithBracketsIsNoPattern`, `TestResolvePatternMatchesDirectoriesLiterally`.
