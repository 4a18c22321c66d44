# A zeroed part that is alone in its directory is omitted without an issue

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An export had `2020/labs.pq`, `2021/labs.pq` and a zeroed `2022/labs.pq`. `site check` passed with 6,000 of 9,000
patients and no issue, and `site train` spent the budget (4 of 4 runs). Both refused before [the exemption of black
images](black-image-refuses-table.md). 0.5.0 refuses every directory without a `.parquet` file.

**Cause.** `resemblesPart` finds only the extension. `isInPartDirectory` needs a readable part below the directory, or a `key=value` name.

**Fix.** A readable part's whole name, and the extensions `.pq` and `.parq`, also count as a part's name.

**Test.** `TestZeroedOnlyPartOfADirectoryIsListedOrReported`.
