# A backup's tiles go elsewhere if `--output` has `..` after a linked directory

**Found by** an independent tester (a model), in the fix of [backup-replaces-a-symbolic-link](backup-replaces-a-symbolic-link.md).

**Symptom.** With `current` linked to `disk/day`, `backup --output current/../b` wrote `disk/b`, but put `ledger-tiles` beside `current`,
in 2 of 2 runs. It exited with 0, and printed that directory. With `--output disk/b`, the tiles were beside the file.

**Cause.** `resolveOutputPath` resolves a path only if its last element is a link. `filepath.Dir` then removes `current/..` lexically.

**Fix.** It resolves the directory too.

**Test.** `TestDefaultTileDirectoryFollowsTheParentOfALinkedDirectory`.
