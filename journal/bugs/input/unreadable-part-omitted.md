# Three kinds of unreadable parts are still omitted

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `site check` had no issue, and `site train` spent its budget on 20,000 of 40,000 rows, in three cases that
[the earlier fix](unreadable-directory-omitted.md) leaves. `export/*/labs.parquet` passed a directory that may be
searched but not listed. A directory had an unreadable part `000001_0` or `2024.parquet.gzip`. `export/*/*.parquet`
passed a broken link `2024.02`. None is a regression from that fix.

**Cause.** `filepath.Glob` lists the directory even for a literal name, which `listUnreadableDirectories` checks only
with `os.Lstat`. `HasParquetSignature` is false for a file that fails to open. `isBrokenDirectoryLink` takes `.02` for a
file's extension.

**Fix.** Under [one rule](unmounted-year-omitted.md), the directory and `2024.parquet.gzip` are refused. `000001_0` and
`2024.02` fail `site check` as `unreadable_path`. A first fix refused these too, and with them
[images](image-named-like-part-refused.md) and [studies](broken-study-link-refused.md) that have such names.

**Test.** `TestUnreadablePartIsListed`.
