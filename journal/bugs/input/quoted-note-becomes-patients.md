# Lines of a quoted note became patients

**Found by** the independent check of 0.5.0 (a model), in the privacy area.

**Symptom.** One valid RFC 4180 record had 250 CSV lines pasted into its note. They were read as 250 patients, and their
ward rose from 0.1% to 2.5% of the published rows.

**Cause.** To keep an unclosed quote from consuming the file, the reader abandoned a quoted field at any line that was a
whole record, at 256 lines, and at a line over 1 MiB, whose quotes it discarded.

**Fix.** The reader looks ahead to the closing quote, whatever lies between. If a separator or the line's end follows
that quote, the lines are one record, which is read or dropped whole. Otherwise the quote was never closed, and costs
only its line. Doubled quotes are tried before backslashes, so a valid file has the standard's reading. The reader
remembers where a failed search ended, which keeps the time linear.

**Rejected.** A mapping setting for the dialect: the default would still be wrong for one of the two kinds of file.

**Cost.** Two stray quotes that happen to form a valid field now consume the records between them. `site check` reports
that as `quoted_records`. An unclosed quote holds up to 1 GiB of lines in memory. In a file that is not valid CSV, the
lines of a note are still records; no parser can tell them apart.

**Tests.** `TestLinesOfAQuotedFieldAreNotRecords`, `TestUnclosedQuoteDropsOnlyItsOwnLine`, and the property test
`TestAddedPatientChangesNoOtherRowAndEachScoreByAtMostOne`.
