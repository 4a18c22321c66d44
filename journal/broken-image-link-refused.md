# One patient's broken image link refuses the export

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A Parquet directory named 5,000 images below it, each a link such as `images/IM000007` into an archive.
After one target was deleted, `site check` and `site train` failed with `no such file or directory`. 0.5.0 drops that
row as an unreadable image. This is a regression from [the fix for unreadable
directories](unreadable-directory-omitted.md).

**Cause.** `isBrokenDirectoryLink` takes every broken link without an extension for a directory of parts. DICOM files
often have no extension.

**Fix.** Below a directory, a broken link counts only with a partition's name, or beside a directory that holds parts.

**Test.** `TestBrokenImageLinkDropsOnlyItsRow`.
