# `pool pull` writes into another directory if `--output` has `..` after a link

**Found by** an independent tester of 0.6.0 (a model), after the fix of [tiles-beside-a-linked-directory](tiles-beside-a-linked-directory.md).

**Symptom.** `labs` held the 3 files of version 3, and `current` was linked to `disk/day`. A pull of the latest version with
`--output current/../labs` left `disk/labs` empty, and added 4 files to `labs`. It exited with 1, and said that another program
had changed the directory. With `--output disk/labs`, the pull succeeded and `labs` was unchanged.

Without a directory of that name beside the link, `pool pull`, `audit export --dir` and `add-node --output` fail with
"no such file or directory".

**Cause.** `pullView` creates, locks and checks the path as the kernel resolves it. Each file's path comes from `filepath.Join`,
which removes `current/..` lexically.

**Fix.** Every command resolves its directory and output flags up to their last `..`, before it uses them.

**Test.** `TestPullFollowsTheParentOfALinkedDirectory`.
