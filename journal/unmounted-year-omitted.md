# A year of broken partition links is omitted

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `export/2023/01` and `export/2023/02` were links to an unmounted disk, and `export/2024/01` was local.
20,000 of 60,000 rows were read without an issue, and `site check` and `site train` exited with 0. The reference refuses
a partition's link without a target. This is a regression from [ignoring broken image
links](broken-image-link-refused.md). 0.5.0 omits them too.

**Cause.** `selectPartitionLinks` keeps a link only if a sibling directory has a readable part.

**Fix.** None yet.

**Test.** `TestBrokenPartitionLinkWithoutAReadableSiblingIsListed` is expected to fail.
