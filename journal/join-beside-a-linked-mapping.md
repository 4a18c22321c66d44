# A join reads another directory if the mapping's path has a link

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `current` was linked to `disk/day`, and both `labels.csv` and `disk/labels.csv` existed. `--mapping current/m.yaml` with
`file: ../labels.csv` joined the first, and so did `--mapping current/../m.yaml` with `file: labels.csv`. The export had 600 cases
instead of 3,000, and `site check` and `site train` exited with 0 without an issue. 0.5.0 does the same.

**Cause.** `LoadMapping` uses `filepath.Dir` and `filepath.Join`, which remove `current/..` lexically. `resolvePathFlags` omits `--mapping`.

**Fix.** None yet.

**Test.** `TestJoinedFileFollowsTheParentOfALinkedDirectory` is expected to fail.
