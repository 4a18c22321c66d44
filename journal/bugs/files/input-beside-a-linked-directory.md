# `site train` reads another directory if `--input` has `..` after a link

**Found by** an independent tester of 0.6.0 (a model), after the fix of [pull-beside-a-linked-directory](pull-beside-a-linked-directory.md).

**Symptom.** `current` was linked to `disk/day`, and `export` and `disk/export` held files of the same names. For the Parquet directory
`current/../export`, and for the quoted pattern `current/../export/*.csv`, `site check` showed the records of `export`. `site train` took
that directory too, exited with 0 and spent epsilon 2. The path of a single file gave the records of `disk/export`.
`site configure --mirror current/../export/budget.mirror` created the mirror in `export`. 0.5.0 reads the wrong records too.

**Cause.** `resolvePathFlags` omits `--input` and `--mirror`. `filepath.Glob` and `listParquetFiles` list the directory as the kernel resolves it,
but build each file's path with `filepath.Join`, which removes `current/..` lexically. So does `filepath.Abs` in `resolveMirrorPath`.

**Fix.** `resolvePathFlags` covers both flags.

**Test.** `TestInputFollowsTheParentOfALinkedDirectory`. No test covers the mirror.
