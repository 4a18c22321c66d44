# A MEDS pull failed if `data` was a symbolic link

**Found by** a tester of this release's fixes (a model).

**How it showed.** The pull wrote every file, and then failed with "holds 0 Parquet files". Nor did it see another pull's files behind the link.

**Cause.** [An earlier fix](pull-accepts-other-parquet-files.md) counts the files from the output's root, and that walk follows no link. 0.7.0 opened `data` itself.

**Fix.** The data directory has its own walk. The root's walk skips it under any name, so a link to a sibling directory counts each file once.

**Test.** `TestPullCountsTheFilesOfALinkedDataDirectoryOnce`.
