# One patient's unreadable image or document refuses a table

**Found by** a review of [the refusal of unreadable paths](unreadable-year-spends-budget.md) (a model).

**Symptom.** `export/0.parquet` shared its directory with patients' files, which the table does not use. With one broken
link `images/7.png`, or one `fhir/7.ndjson` without read permission, `site train` refused without noise, and the exchange
can see that no charge arrives. 0.5.0 trains, so this is a regression. The privacy guarantee excludes an export's
integrity and file names, but such a file is not part of the table's input.

**Cause.** `CheckUnreadFiles` refused every `unreadable_path`, even one that would not be read if it were restored.

**Fix.** `site train` accepts a file or broken link with the extension of an image or document. It also accepts a file
without a name from Hive or Athena, if every part has a Parquet extension. Both still fail `site check`.

**Cost.** `site train` continues without an unmounted directory that is linked under a name such as `2023.json`, and
without an unreadable Parquet file that would be `unread_file` if it were readable. 0.5.0 does the same.

**Limit.** One patient's broken link without such an extension, such as `images/IM000007`, still refuses a table that
0.5.0 trains. One patient's unreadable directory refuses it in both versions. `--input 'export/*.parquet'` avoids both.

**Rejected.** Accepting every broken link, which spends the budget without an unmounted `2023`. Deciding from the link's
siblings, which [omitted a year of partitions](unmounted-year-omitted.md).

**Tests.** `TestUnreadableFileThatIsNoPartDoesNotRefuseATable`, `TestUnreadablePathThatMayHoldPartsRefusesATable`.
`TestBrokenPatientLinkWithADirectoryNameDoesNotRefuseAFit` is expected to fail.
