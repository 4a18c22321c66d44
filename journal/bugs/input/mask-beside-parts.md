# One patient's mask without an extension still refuses a table

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A table's parts had no extension. One raw mask that began with 512 zeros made `site check` and `site train` refuse, without
noise. With another first pixel, both succeeded (2 of 2 runs each). The mask was `masks/p1` beside the part `labs/p1`, `mask7` above
`labs/000000_0`, or `site=B/year=2024/mask7` beside `site=A/year=2023/000000_0`. The last is a regression from
[reporting nested partitions](nested-partition-omitted.md). The reference states this rule, but one patient's pixels then decide whether the
exchange sees a charge. 0.5.0 reads no directory of parts without an extension.

**Cause.** In `resemblesPart`, the empty extension counts as a part's extension, so a part's name or directory suffices.

**Fix.** None yet. Requiring a file of only zeros would accept these masks, but not an empty mask, and would miss a part whose two ends are zeroed.

**Tests.** `TestMaskWithoutAnExtensionIsNoZeroedPart` is expected to fail. So is `TestUnreadablePatientDirectoryDoesNotRefuseATable`,
for [the limit](patient-file-refuses-table.md) that one patient's unreadable directory refuses a table.
