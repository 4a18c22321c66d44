# A copy without an extension was read as a Parquet part

**Found by** an independent tester (a model).

**Symptom.** `a_copy` beside `a.parquet` repeated its rows, without an issue. 0.5.0 ignored it.

**Cause.** Every file with the signature was a part unless its name was on [a list of
backups](parquet-backups-read-as-parts.md).

**Fix.** If a tree has files with the extension, a file without it needs a name that Hive or Athena generates. In other
trees, its name must not continue another's. The remaining files are not read, and fail `site check` as `unread_file`.

**Cost.** A true part with such a name must be renamed. Until then, `site train` [refuses](unread-part-did-not-stop-training.md).

**Tests.** `TestDirectoryNamesTheFilesThatMayBeCopies`, `TestAmbiguousInputFailsSiteCheck`.
