# A zeroed part with a numeric name is omitted without an issue

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An export had the parts `2023/0` and `2024/0`, and the first held only zeros. `site check` read 3,000 of 6,000 patients
and exited with 0, and `site train` spent its budget (2 of 2 runs). Both refuse if the parts are named `p0`. The reference counts such
a file as unreadable, because it has a part's name and extension. This is a regression from
[accepting a numbered mask](mask-with-a-part-name-refuses-table.md). 0.5.0 refuses even the intact export.

**Cause.** `resemblesPart` ignores a name of only digits, and a directory without a readable part is no part's directory.

**Fix.** None is safe. Names alone do not tell `2023/0` beside `2024/0` from the mask `masks/1` beside `labs/1`. Requiring a file of only zeros
does not either: the raw mask of a patient without a finding has only zeros, so that patient would decide whether a table trains.
Parts with the extension `.parquet` are not affected.

**Test.** `TestZeroedPartWithANumericNameIsReported` is expected to fail.
