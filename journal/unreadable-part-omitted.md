# Three kinds of unreadable parts are still omitted

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `site check` had no issue, and `site train` spent its budget on 20,000 of 40,000 rows, in three cases that
[the earlier fix](unreadable-directory-omitted.md) leaves. `export/*/labs.parquet` passed a directory that may be
searched but not listed. A directory had an unreadable part `000001_0` or `2024.parquet.gzip`. `export/*/*.parquet`
passed a broken link `2024.02`. None is a regression from that fix.

**Cause.** `filepath.Glob` lists the directory even for a literal name, which `listUnreadableDirectories` checks only
with `os.Lstat`. `HasParquetSignature` is false for a file that fails to open. `isBrokenDirectoryLink` takes `.02` for a
file's extension.

**Fix.** Each is listed, and fails to open: a directory that cannot be listed, an unreadable file with a part's name, and a broken link
without a letter in its extension.

**Test.** `TestUnreadablePartIsListed`.
