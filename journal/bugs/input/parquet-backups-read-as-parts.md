# Backups and temporary Parquet parts were read as data

**Found by** a tester (a model).

**Symptom.** `part-0.parquet.backup` and Hive's `_tmp.x=1` repeated rows, without an issue. 0.5.0 ignored them.

**Cause.** A directory gave every file with the signature except nine extensions, and every directory with `=` in its
name.

**Fix.** A file is a copy if its name continues after `.parquet` with anything but a codec, ends like a backup, or
differs from another part's only by its extension. A directory that starts with `_` is a partition only if its key has
no period and it has no ordinary partition beside it.

**Cost.** Such files are omitted without an issue, as in 0.5.0.

[A later fix](parquet-copy-read-as-part.md) narrows this rule.

**Tests.** `TestDirectoryOmitsBackupsAndTemporaryPartitions`.
