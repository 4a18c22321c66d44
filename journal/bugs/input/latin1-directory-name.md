# A readable directory whose name is not UTF-8 counts as unreadable

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An input directory held `München/0.parquet`, with the name in Latin-1. `site check` failed with `unreadable_path`, and advised
restoring permissions that were intact. For scans, `site train` exited with 0 and spent its budget on 3,000 of 6,000 patients. For a table it
refused, also if the directory was one patient's `notes/Müller` (2 of 2 runs each). Names in UTF-8, and the pattern `*/*.parquet`, work.
0.5.0 refuses all three, so only the training on half of the scans is a regression.

**Cause.** `listParquetFiles` walks `os.DirFS`, which rejects a path that is not valid UTF-8.

**Fix.** It uses `filepath.WalkDir`. The other use of `os.DirFS` on input, `isUnderscorePartition`, lists only its root, whose name may have any bytes.

**Test.** `TestDirectoryWithALatin1NameIsRead`.
