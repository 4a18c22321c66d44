# A join reads another directory if the mapping's path has a link

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `current` was linked to `disk/day`, and both `labels.csv` and `disk/labels.csv` existed. `--mapping current/m.yaml` with
`file: ../labels.csv` joined the first, and so did `--mapping current/../m.yaml` with `file: labels.csv`. The export had 600 cases
instead of 3,000, and `site check` and `site train` exited with 0 without an issue. 0.5.0 does the same.

**Cause.** `LoadMapping` uses `filepath.Dir` and `filepath.Join`, which remove `current/..` lexically. `resolvePathFlags` omits `--mapping`.

**Fix.** `LoadMapping` resolves the mapping's directory and the joined path together, up to their last `..`, with `filepaths.ResolvePattern`.
The image paths of a manifest had the same bug, and use `filepaths.ResolvePath`.

**Cost.** A joined file or image with `..` after a directory that does not exist is now missing, as it is for any other program.
An export that relied on the file beside the link must name it. Each image path with `..` takes two more `stat` calls, and
one `lstat` for each element if a link changes its meaning.

**Test.** `TestJoinedFileFollowsTheParentOfALinkedDirectory`, `TestImageFollowsTheParentOfALinkedDirectory`.
