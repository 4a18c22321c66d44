# Bugs by root cause: input

## One patient decided an exact refusal

A refusal that a single record or file can cause is a leak, because the exchange sees whether a charge arrives.

| Entry | Subject |
|---|---|
| [one-patient-decides-input-check](one-patient-decides-input-check.md) | One patient's malformed records decided the input check |
| [one-patient-exact-refusal](one-patient-exact-refusal.md) | One patient made training fail exactly |
| [one-patient-file-refuses-with-join](one-patient-file-refuses-with-join.md) | One patient's file still refused a fit exactly |
| [broken-image-link-refused](broken-image-link-refused.md) | One patient's broken image link refuses the export |
| [npz-refused-by-one-joined-file](npz-refused-by-one-joined-file.md) | One patient's joined file refuses an `.npz` export |
| [broken-study-link-refused](broken-study-link-refused.md) | One patient's broken study link refuses the export |
| [image-named-like-part-refused](image-named-like-part-refused.md) | One unreadable image with a Hive part's name refuses the export |
| [broken-patient-partition-link-refused](broken-patient-partition-link-refused.md) | One patient's broken link `patient_id=7` refuses the export |
| [patient-file-refuses-table](patient-file-refuses-table.md) | One patient's unreadable image or document refuses a table |
| [black-image-refuses-table](black-image-refuses-table.md) | One patient's intact image with a black border refuses a table |
| [patient-link-in-a-partition-refused](patient-link-in-a-partition-refused.md) | One patient's broken link refuses scans again, and the error has the patient ID |
| [mask-with-a-part-name-refuses-table](mask-with-a-part-name-refuses-table.md) | One patient's image with the name of a part refuses a table |
| [mask-beside-parts](mask-beside-parts.md) | One patient's mask without an extension still refuses a table |
| [false-table-log](false-table-log.md) | One file with the name of a table's log refuses a plain export |
| [patient-series-refuses-scans](patient-series-refuses-scans.md) | One patient's unsearchable directory refuses a scan fit |
| [patient-directory-hides-partition](patient-directory-hides-partition.md) | One patient's directory hides a partition whose key starts with an underscore |
| [patient-name-hides-part](patient-name-hides-part.md) | One patient's name still hides data whose partition key starts with an underscore |

## Identity was inferred

The reader guessed which records are one patient or one visit. Each guess merged or split others, and epsilon covers only the true unit.

| Entry | Subject |
|---|---|
| [join-ignores-patient-id](join-ignores-patient-id.md) | A join gave one patient's label to others |
| [patient-identity](patient-identity.md) | One person counted as several patients |
| [quoted-note-becomes-patients](quoted-note-becomes-patients.md) | Lines of a quoted note became patients |
| [fhir-bundle-identity-merges-and-splits](fhir-bundle-identity-merges-and-splits.md) | FHIR Bundles merged and split people silently |
| [one-patient-removes-others-in-join](one-patient-removes-others-in-join.md) | One patient's visit numbers removed other patients |
| [patient-ids-merge-by-period](patient-ids-merge-by-period.md) | The IDs 1.001 and 1001 merged silently |
| [stray-quotes-drop-most-patients](stray-quotes-drop-most-patients.md) | Two stray quotes dropped most patients as one malformed record |
| [fhir-one-urn-splits-patient](fhir-one-urn-splits-patient.md) | One URN counted as many patients, and training accepted it |
| [fhir-template-id-drops-visits](fhir-template-id-drops-visits.md) | A template's Observation id dropped every visit but the last |
| [fhir-template-id-merges-people](fhir-template-id-merges-people.md) | A template's Patient id merged all people without an issue |
| [fhir-equal-identifier-merges-two-people](fhir-equal-identifier-merges-two-people.md) | Two people with one identifier were merged without an issue |
| [fhir-relative-reference-skips-identity-check](fhir-relative-reference-skips-identity-check.md) | A subject `Patient/ID` bypassed every FHIR identity check |
| [fhir-template-id-drops-visits-unreported](fhir-template-id-drops-visits-unreported.md) | A template's Observation id still dropped visits without an issue |
| [fhir-unique-ids-refused](fhir-unique-ids-refused.md) | A correct export was refused if two facilities used one range of record numbers |
| [fhir-assigner-hides-split-patient](fhir-assigner-hides-split-patient.md) | An assigner hides that one person is several FHIR patients |
| [fhir-two-assigners-fail-one-person](fhir-two-assigners-fail-one-person.md) | One person's record numbers at two facilities fail `site check` |
| [fhir-bulk-export-skips-identity-check](fhir-bulk-export-skips-identity-check.md) | A bulk export without typed record numbers bypassed the FHIR identity check |
| [fhir-shared-display-hides-split](fhir-shared-display-hides-split.md) | One `display` for three facilities hides split FHIR patients |
| [fhir-subscriber-number-fails-families](fhir-subscriber-number-fails-families.md) | Families' subscriber numbers failed a correct bulk export |
| [fhir-identifiers-multiply-memory](fhir-identifiers-multiply-memory.md) | Identifiers in a FHIR bulk export multiply the memory of reading it |
| [fhir-encounter-references-unresolved](fhir-encounter-references-unresolved.md) | FHIR encounter references merged or split visits |
| [encounter-of-another-patient](encounter-of-another-patient.md) | An Encounter without a subject reference changes another patient's rows |
| [resolved-encounters-merge-visits](resolved-encounters-merge-visits.md) | Resolved FHIR encounters merge distinct visits |
| [resolved-encounters-split-visits](resolved-encounters-split-visits.md) | Resolved FHIR encounters split a visit that has one URN |
| [rounded-keys-escape-the-input-check](rounded-keys-escape-the-input-check.md) | Patients who lose every row to a rounded key escape the input check |
| [contained-encounter-splits-a-visit](contained-encounter-splits-a-visit.md) | A contained Encounter with the visit's own id is split |
| [binary-ids-normalized-as-text](binary-ids-normalized-as-text.md) | A binary patient ID that is valid UTF-8 is normalized as text |
| [converted-midnight-merges-visits](converted-midnight-merges-visits.md) | A local midnight written in UTC merges visits |
| [corrected-start-splits-later-visit](corrected-start-splits-later-visit.md) | A corrected start splits any visit but the first |
| [visit-at-midnight-utc-splits](visit-at-midnight-utc-splits.md) | A visit that starts at 08:00+08:00 is split |
| [visit-number-merges-encounters](visit-number-merges-encounters.md) | Encounters with different identifiers merge |
| [skipped-file-with-joined-patient-id](skipped-file-with-joined-patient-id.md) | A skipped file fails the read if a join supplies its patient IDs |
| [encounter-path-keys-collapse](encounter-path-keys-collapse.md) | Join keys such as `P17/encounter/1` give every patient the first patient's scan |
| [joined-file-is-not-filled-down](joined-file-is-not-filled-down.md) | Merged patient IDs in a joined manifest give every patient the first patient's second scan |
| [shared-image-path-is-not-reported](shared-image-path-is-not-reported.md) | `site check` does not report an image file that many patients name |
| [blank-joined-ids-escape-the-input-check](blank-joined-ids-escape-the-input-check.md) | A joined file with blank patient IDs trains a generator without positive labels |
| [shared-image-refusal-has-zero-chance](shared-image-refusal-has-zero-chance.md) | `site check` gives a likely refusal of shared images a chance of 0% |
| [unidentified-joined-rows-pass-site-check](unidentified-joined-rows-pass-site-check.md) | `fill_down` or `missing` lets joined rows without a patient ID pass `site check` |
| [filled-rows-with-date-keys-misjudged](filled-rows-with-date-keys-misjudged.md) | `site check` misjudges filled rows whose join key is a date |
| [rounded-join-key](rounded-join-key.md) | A rounded join key matched another patient's label |
| [course-second-stay-unusual-field](course-second-stay-unusual-field.md) | Two stays merged unless their field had a known name |
| [single-stays-omitted-as-restarts](single-stays-omitted-as-restarts.md) | Patients with one stay were omitted as having two |
| [course-start-date-two-spellings](course-start-date-two-spellings.md) | One start date counted as two stays |
| [course-stay-level-event](course-stay-level-event.md) | A flag of the whole stay was an event at its start |
| [survival-second-stay-merges](survival-second-stay-merges.md) | Two stays merged in a survival table |
| [stays-in-separate-files-merge](stays-in-separate-files-merge.md) | Stays in separate files merged into one course |

## Units and ages were inferred from names

A field or header was taken for a unit, or not, by its spelling or its values.

| Entry | Subject |
|---|---|
| [units-ignored-or-confused](units-ignored-or-confused.md) | Units were ignored or confused |
| [header-overrides-mapping-unit](header-overrides-mapping-unit.md) | A header overrode the mapping's unit |
| [staff-initials-read-as-comparators](staff-initials-read-as-comparators.md) | Staff initials blanked values |
| [unit-field-of-another-column](unit-field-of-another-column.md) | The unit field of another result multiplied values by 10 |
| [ward-read-as-unit](ward-read-as-unit.md) | Ward F was read as Fahrenheit |
| [implied-unit-overrides-declared-unit](implied-unit-overrides-declared-unit.md) | An implied unit field overrode the declared unit |
| [one-cell-read-as-unit-row](one-cell-read-as-unit-row.md) | One patient's cell failed the check as a row of units |
| [unit-of-original-applied-to-converted](unit-of-original-applied-to-converted.md) | The unit of the original result was applied to the converted one |
| [ward-names-override-header-unit](ward-names-override-header-unit.md) | Wards such as DAY overrode a declared unit |
| [age-in-months-read-as-years](age-in-months-read-as-years.md) | An age in months was read as years |
| [event-name-read-as-age-unit](event-name-read-as-age-unit.md) | The last word of an event's name is taken for the unit of an age |
| [ward-read-as-age-unit](ward-read-as-age-unit.md) | A ward named `MO` is taken for the unit of an age |
| [age-unit-field-read-as-ward](age-unit-field-read-as-ward.md) | `Mos` in the field `age_unit` is taken for a ward |
| [mixed-units-in-one-column](mixed-units-in-one-column.md) | Values in different units entered one column without an issue |
| [camel-case-age-refused](camel-case-age-refused.md) | An age with a unit in its camel-case name is refused |
| [capitalized-units-mixed](capitalized-units-mixed.md) | Capitalized units are mixed without an issue |
| [withdrawn-unit-fails-check](withdrawn-unit-fails-check.md) | A withdrawn result's unit fails the check |
| [camel-case-event-name-hides-age-unit](camel-case-event-name-hides-age-unit.md) | An event in a camel-case age name disables the refusal of months |
| [corrected-unit-fails-check](corrected-unit-fails-check.md) | A corrected result's old unit fails the check |
| [numbered-visit-age-refused](numbered-visit-age-refused.md) | A visit number in an age's name refuses the export |
| [replacement-without-unit-hides-mixed-units](replacement-without-unit-hides-mixed-units.md) | A final result without a unit hides mixed units |
| [course-date-only-event](course-date-only-event.md) | A date was read as midnight |
| [course-later-steps-in-other-unit](course-later-steps-in-other-unit.md) | The input check read only each patient's first cell |
| [course-parquet-duration](course-parquet-duration.md) | A stored duration was read as its raw number |
| [course-time-unit-ignored](course-time-unit-ignored.md) | Minutes were read as hours |
| [field-name-rescales-course-time](field-name-rescales-course-time.md) | A word in a field's name rescaled the time |
| [time-unit-after-t0-is-ignored](time-unit-after-t0-is-ignored.md) | A field's name still gave a course the wrong unit of time |

## Withdrawn and superseded results

A later record changes an earlier one, and the reader guessed which.

| Entry | Subject |
|---|---|
| [fhir-superseded-results-used](fhir-superseded-results-used.md) | Superseded FHIR results were used |
| [unknown-word-read-as-final](unknown-word-read-as-final.md) | An unknown status meant final, and an unknown comparator equal |
| [fhir-superseded-copy-wins](fhir-superseded-copy-wins.md) | The older copy of an Observation was used |
| [fhir-instant-in-two-zones-read-twice](fhir-instant-in-two-zones-read-twice.md) | One Observation in two time zones gave two rows |
| [withdrawn-result-used](withdrawn-result-used.md) | A result that a later `W` or `D` record withdrew was used |
| [unreadable-withdrawal-removes-result](unreadable-withdrawal-removes-result.md) | A withdrawal with an unreadable value removes the correct result |
| [withdrawal-removes-a-day](withdrawal-removes-a-day.md) | A blank withdrawal with only a date removes the day's earlier results |
| [withdrawal-at-midnight-utc](withdrawal-at-midnight-utc.md) | A blank withdrawal at 08:00+08:00 removes nothing |
| [converted-date-withdraws-a-day](converted-date-withdraws-a-day.md) | A withdrawal with a converted date removes a day's results |
| [second-withdrawal-unreported](second-withdrawal-unreported.md) | An unreadable withdrawal after a blank one is not reported |

## Which files are the table

Parts were recognized by name, content and siblings, so data was omitted or a copy was read.

| Entry | Subject |
|---|---|
| [parquet-backups-read-as-parts](parquet-backups-read-as-parts.md) | Backups and temporary Parquet parts were read as data |
| [parquet-copy-read-as-part](parquet-copy-read-as-part.md) | A copy without an extension was read as a Parquet part |
| [unread-part-did-not-stop-training](unread-part-did-not-stop-training.md) | Training omitted Parquet parts that it took for copies |
| [unreadable-directory-omitted](unreadable-directory-omitted.md) | An unreadable directory of an export is omitted without an issue |
| [pattern-reads-hidden-directories](pattern-reads-hidden-directories.md) | A pattern reads hidden and temporary directories |
| [unreadable-part-omitted](unreadable-part-omitted.md) | Three kinds of unreadable parts are still omitted |
| [unmounted-year-omitted](unmounted-year-omitted.md) | A year of broken partition links is omitted |
| [unreadable-spark-part-omitted](unreadable-spark-part-omitted.md) | An unreadable part of Spark or Impala is omitted |
| [damaged-hive-part-omitted](damaged-hive-part-omitted.md) | A Hive part with a read error or a zeroed header is omitted |
| [unreadable-underscore-directory-omitted](unreadable-underscore-directory-omitted.md) | A pattern omits an unreadable directory `_2023` |
| [orc-partition-omitted](orc-partition-omitted.md) | A Hive table's ORC partition is omitted without an issue |
| [part-with-document-extension-omitted](part-with-document-extension-omitted.md) | A table trains without an unreadable part that has a document's extension |
| [unmounted-subpartition-omitted](unmounted-subpartition-omitted.md) | Scans train without a partition whose subpartitions are unmounted |
| [zeroed-only-part-omitted](zeroed-only-part-omitted.md) | A zeroed part that is alone in its directory is omitted without an issue |
| [nested-partition-omitted](nested-partition-omitted.md) | An unusable partition with two levels of keys is omitted without an issue |
| [latin1-directory-name](latin1-directory-name.md) | A readable directory whose name is not UTF-8 counts as unreadable |
| [recursive-pattern-omits-files](recursive-pattern-omits-files.md) | A pattern with `**` omits files without an issue |
| [undetected-lakehouse-table](undetected-lakehouse-table.md) | A Delta table with an unreadable log or linked parts is read with its deleted rows |
| [zeroed-numeric-part-omitted](zeroed-numeric-part-omitted.md) | A zeroed part with a numeric name is omitted without an issue |
| [table-behind-links](table-behind-links.md) | A Delta table's linked partition is read through a second link or as the working directory |
| [underscore-names-omitted](underscore-names-omitted.md) | Parts whose names start with an underscore are omitted without an issue |
| [unsearchable-ancestor](unsearchable-ancestor.md) | A readable directory is refused if an ancestor of the working directory is unsearchable |
| [metadata-listed-for-each-part](metadata-listed-for-each-part.md) | A large `metadata` directory is listed again for each part |
| [table-below-unsearchable-ancestor](table-below-unsearchable-ancestor.md) | A lakehouse table is read if an ancestor of the working directory is unsearchable |
| [hidden-padded-directory-is-read](hidden-padded-directory-is-read.md) | A hidden directory whose name ends with Base64 padding is read |
| [partition-value-resembles-padding](partition-value-resembles-padding.md) | A partition whose value is empty or starts with a dot is taken for a padded pseudonym |
| [unreadable-year-spends-budget](unreadable-year-spends-budget.md) | An unreadable subdirectory no longer stops `site train` |
| [unsearchable-parent](unsearchable-parent.md) | `site train` omits directories whose parent lacks search permission |

## A format has two readings

Workbooks, arrays, images and notations that mean different things in different exports.

| Entry | Subject |
|---|---|
| [dicom-empty-window-hides-window](dicom-empty-window-hides-window.md) | An empty window in a functional group hid the top-level one |
| [comparator-thousands-read-as-decimal](comparator-thousands-read-as-decimal.md) | `>1,000` was read as 2 |
| [csv-booleans-and-trailing-separator](csv-booleans-and-trailing-separator.md) | Ordinary CSV files lost every row |
| [fhir-values-skipped](fhir-values-skipped.md) | Some types of FHIR value were skipped |
| [image-decoding-memory-per-core](image-decoding-memory-per-core.md) | Image decoding took 1 GiB for each core |
| [images-black-or-wrong-contrast](images-black-or-wrong-contrast.md) | Images came out black, or with the wrong contrast |
| [missing-applied-to-wrong-fields](missing-applied-to-wrong-fields.md) | `missing` applied to the wrong things |
| [parquet-data-skipped-or-reinterpreted](parquet-data-skipped-or-reinterpreted.md) | Parquet parts were skipped, and lists read as digits |
| [schema-next-line-changes-category](schema-next-line-changes-category.md) | `add-table` replaced U+0085 in a category by a space |
| [workbook-formulas-and-dates](workbook-formulas-and-dates.md) | Workbook formulas were read as 0, and dates were off by years |
| [clamped-columns-called-usable](clamped-columns-called-usable.md) | The quality report called a generator with clamped columns usable |
| [ruined-class-called-usable](ruined-class-called-usable.md) | The quality report called a generator with a class of noise usable |
| [xlsx-stored-zero-results-dropped](xlsx-stored-zero-results-dropped.md) | A workbook lost every formula whose result was 0 |
| [dicom-high-bit-ignored](dicom-high-bit-ignored.md) | DICOM High Bit was ignored |
| [xlsx-decimal-comma-alters-text](xlsx-decimal-comma-alters-text.md) | A workbook's text lost its zeros with a decimal comma |
| [xlsx-merged-cells-quadratic](xlsx-merged-cells-quadratic.md) | Calculating formulas took quadratic time with merged cells |
| [xlsx-stored-empty-result-refused](xlsx-stored-empty-result-refused.md) | A formula's empty result counted as uncalculated |
| [dicom-outlier-confirms-wrong-high-bit](dicom-outlier-confirms-wrong-high-bit.md) | One pixel made a wrong DICOM High Bit darken the image |
| [xlsx-placeholder-read-as-zero](xlsx-placeholder-read-as-zero.md) | Uncalculated formulas were still read as 0 |
| [xlsx-true-zero-at-threshold-dropped](xlsx-true-zero-at-threshold-dropped.md) | A workbook's correct 0 at a threshold is unreadable |
| [fhir-bundles-multiply-memory](fhir-bundles-multiply-memory.md) | FHIR patients with several Bundles take five times the memory of 0.5.0 |
| [npz-labels-ignore-values](npz-labels-ignore-values.md) | The mapping's `values` is ignored for numeric `.npz` labels |
| [npz-source-falls-back-to-labels](npz-source-falls-back-to-labels.md) | A label's `source` that an `.npz` file lacks falls back to `labels` |
| [padded-int96-page-refused](padded-int96-page-refused.md) | INT96 timestamps from fastparquet are refused as corrupt |
| [parquet-images-exceed-memory-bound](parquet-images-exceed-memory-bound.md) | One patient's images in a Parquet file exceed the memory bound |
| [test-codes-ignore-system-and-case](test-codes-ignore-system-and-case.md) | A test code matches another test's in another system or case |
| [xlsx-booleans-ignore-values](xlsx-booleans-ignore-values.md) | A workbook's booleans do not match `TRUE` and `FALSE` in `values` |
| [npz-booleans-merge-classes](npz-booleans-merge-classes.md) | One mapped boolean merges both `.npz` classes |
| [npz-identity-values-shift-labels](npz-identity-values-shift-labels.md) | Mapping each class to itself shifts `.npz` labels |
| [npz-source-case-refused](npz-source-case-refused.md) | `source: Label` refuses an `.npz` file |
| [postgresql-booleans-ignore-values](postgresql-booleans-ignore-values.md) | PostgreSQL's booleans ignore the mapping's `values` |
| [missing-letter-hides-booleans](missing-letter-hides-booleans.md) | A missing token `T` erases PostgreSQL's `t` |
| [npz-refused-by-redundant-join](npz-refused-by-redundant-join.md) | A redundant join refuses an `.npz` file |
| [npz-stored-grades-shift](npz-stored-grades-shift.md) | Stored grades shift by a class despite `values` |
| [npz-grade-zero-shifts-labels](npz-grade-zero-shifts-labels.md) | A mapping for the grade 0 shifts stored grades |
| [joined-manifests-share-first-directory](joined-manifests-share-first-directory.md) | Joined manifests give every patient the first directory's scan |
| [joined-parts-share-first-notation](joined-parts-share-first-notation.md) | A join reads every file's numbers as those of its first file |
| [missing-image-path-is-loaded](missing-image-path-is-loaded.md) | An image path that `missing` lists is loaded |
| [certain-refusal-has-zero-chance](certain-refusal-has-zero-chance.md) | `site check` gives a certain refusal a chance of 0% |
| [minor-input-misclassifications](minor-input-misclassifications.md) | Five rare inputs are misclassified |
| [npz-misspelled-source-beside-id-join](npz-misspelled-source-beside-id-join.md) | A misspelled `source` beside an ID join falls back to `labels` |
| [csv-long-line-exhausts-memory](csv-long-line-exhausts-memory.md) | One long line exhausted the memory |
| [csv-trailing-separator](csv-trailing-separator.md) | A separator at the end of each record dropped them all |
| [unquoted-separator-trains-shifted-values](unquoted-separator-trains-shifted-values.md) | An unquoted `1,250` was read as two values |
| [shifted-year-of-birth](shifted-year-of-birth.md) | A year of birth after 2099 was unreadable |
| [stray-quotes-of-one-patient](stray-quotes-of-one-patient.md) | One patient's two quotes removed 5,000 others |
| [timestamp-hour-24](timestamp-hour-24.md) | Usual spellings of times were unreadable |
| [unit-fahrenheit-spelling](unit-fahrenheit-spelling.md) | `Deg. F` was an unknown unit |

## A check or a step did not see every record

| Entry | Subject |
|---|---|
| [constraint-broken-by-all-rows](constraint-broken-by-all-rows.md) | The input check ignored constraints |
| [course-early-record-replaces-first-step](course-early-record-replaces-first-step.md) | A record before the start replaced the first step |
| [course-early-records-refused](course-early-records-refused.md) | Records outside a course refused the export |
| [course-static-record-without-time](course-static-record-without-time.md) | A static record was omitted for lacking a time |
| [course-step-ignores-order-by](course-step-ignores-order-by.md) | A step's value depended on the order of the file |
| [survival-refresh-refused](survival-refresh-refused.md) | An unchanged survival export was refused as a refresh |
| [oversized-input-exhausts-memory](oversized-input-exhausts-memory.md) | A long FHIR line, or too many rows, exhausted the memory |
| [split-number-with-a-faulty-cell](split-number-with-a-faulty-cell.md) | An unquoted `1,250` was read as two values if a later cell was faulty |
