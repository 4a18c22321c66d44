# A year of broken partition links is omitted

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `export/2023/01` and `export/2023/02` were links to an unmounted disk, and `export/2024/01` was local.
20,000 of 60,000 rows were read without an issue, and `site check` and `site train` exited with 0. The reference refuses
a partition's link without a target. This is a regression from [ignoring broken image
links](broken-image-link-refused.md). 0.5.0 omits them too.

**Cause.** `selectPartitionLinks` keeps a link only if a sibling directory has a readable part.

**Fix.** One rule covers every unreadable file, unreadable directory and broken link. The input is refused only for what
is certainly data: a name that ends in `.parquet` or `.parquet` and a codec, a `key=value` directory or
[link](broken-patient-partition-link-refused.md), or a
directory that the user's pattern matches. Anything else is named in the issue `unreadable_path`, which fails
`site check` and makes `pool evaluate` warn. With an image column it may be one patient's image, so it changes neither
the decision nor the log of `site train`. [Without one](unreadable-year-spends-budget.md), `site train` refuses
a path that [may hold parts](patient-file-refuses-table.md).

**Failed attempts.** Three fixes guessed from [a missing extension](unreadable-directory-omitted.md), [a numeric
extension or a generated name](unreadable-part-omitted.md), and [sibling directories](broken-image-link-refused.md).
Each wrong guess omitted data silently, or let one image refuse the export.

**Cost.** Without `site check`, `site train` spends its budget on scans
without an unreadable `000001_0`, or a directory or link
`2023`, and warns only on a terminal. 0.5.0 refused an unreadable subdirectory. One unreadable image or unrelated file
below an input directory fails `site check`. Listing opens each file that is no part once more.

**Tests.** `TestBrokenPartitionLinkWithoutAReadableSiblingIsReported`,
`TestUnreadableSubdirectoryIsRefusedOnlyWithADataName`, `TestBrokenLinkFailsCheckButNotTrain`.
