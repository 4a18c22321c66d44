# A readable directory is refused if an ancestor of the working directory is unsearchable

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Another user ran `site check` and `site train` in a directory below one of root's with mode 700, as after `sudo -u` in a private
home. Both refused `--input export` as "a directory without Parquet files" (2 of 2 runs each). `site check` reads `export/*.parquet`. 0.5.0 reads both.

**Cause.** `resolveLinks` makes the path absolute before it resolves links, so it passes through the ancestor. `listParquetFiles` drops the error.

**Fix.** `resolveLinks` resolves links first, and then makes the result absolute.

**Test.** `TestRelativeDirectoryBelowAnUnsearchableAncestorIsRead`.
