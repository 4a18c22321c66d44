# A site's name selects a Hugging Face split

**Found by** an independent tester (a model).

**Symptom.** With a site named `val-de-grace`, `load_dataset("parquet", data_dir=...)` returned 20,000 of 160,000 pulled rows, without a warning.

**Cause.** A file's name holds its site. If one name has a word such as `val`, `datasets` infers splits, and omits the files without one.

**Fix.** `GetFileName` appends `~` to such a word, in both views. A resumed pull renames the files of an earlier release, and the
gateway accepts the URLs that one signed.

**Rejected.** Omitting the site from consensus names leaves the bug in the published view. Omitting it from all names renames every
pulled file of every alliance, and removes the only record of a published file's site. Upper case does not rename a file on macOS.

**Cost.** The keywords are a copy of those of `datasets` 5.0.1.

**Tests.** `TestFileNameHasNoSplitKeyword`, `TestResumedPullRenamesFilesWithUnescapedNames`.
