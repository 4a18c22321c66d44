# One patient's broken image link refuses the export

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A Parquet directory named 5,000 images below it, each a link such as `images/IM000007` into an archive.
After one target was deleted, `site check` and `site train` failed with `no such file or directory`. 0.5.0 drops that
row as an unreadable image. This is a regression from [the fix for unreadable
directories](unreadable-directory-omitted.md).

**Cause.** `isBrokenDirectoryLink` takes every broken link without an extension for a directory of parts. DICOM files
often have no extension.

**Fix.** Under [one rule](unmounted-year-omitted.md), the link fails `site check` as `unreadable_path`, and `site train`
drops only its row. A first fix ignored the link unless a sibling directory had parts, which omitted partitions.

**Test.** `TestBrokenImageLinkDropsOnlyItsRow`.
