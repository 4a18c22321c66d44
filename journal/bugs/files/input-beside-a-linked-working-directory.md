# In a linked working directory, `--input ../export` is refused and a Delta table is not

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `current` was linked to `disk/day`. After `cd current`, `site check --input ../export` said that this Parquet directory
"is a directory without Parquet files". 0.5.0 read it. In both releases, `--input ../table/*.parquet` passed, although those files
belonged to a Delta table, and so could hold deleted rows. After `cd -P current`, the first was read and the second refused.

**Cause.** `resolveLinks` and `checkNotVersioned` call `filepath.Abs`, which joins the path to `$PWD` and removes `current/..` lexically.
The first then fails on a missing directory, and the second looks for the table's log in the wrong directories.

**Fix.** Both resolve the working directory first, and so does the path of the mirror.

**Test.** `TestRelativeInputDoesNotDependOnALinkInTheWorkingDirectory`.
