# A join reads every file's numbers as those of its first file

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A join matched a comma file, and then a semicolon file in which 8,000 patients had a ferritin of `1.200`. Those were read
as 1.2 without an issue, and `site train` spent epsilon 2 (2 of 2 runs). When the semicolon file sorted first, `site check` reported
`ambiguous_number` and `site train` refused, as the reference states. 0.5.0 does the same.

**Cause.** `selectNotation` got the join's first file, because a `joinedRow` did not record its own. That file also decided how
a joined patient ID such as `12.000` was parsed, whether a date was FHIR's, and whether keys were checked for binary collisions.
And the first of several input files decided which files a join had, because the key of `joinCache` omitted them.

**Fix.** All of these use the row's own file, as [image paths](joined-manifests-share-first-directory.md) do. The cache key
includes the join's files. Header units needed no change: a join whose files have different ones is refused.

**Cost.** Input files with different headers may load a join once more.

**Still open.** If the fields of `long.value` come from different files, the file of the first field selects the notation of all.
A fix was not attempted, because it would change the rows of single-file joins. Setting `decimal` avoids it.
`TestLaterValueFieldOfAnotherFileHasItsOwnNotation` is an expected failure.

**Tests.** `TestJoinedSemicolonFileHasItsOwnNotation`, `TestJoinedLongValueHasTheNotationOfItsFile`,
`TestJoinedPatientIDIsParsedByItsOwnFile`, `TestJoinedDateHasTheFormatOfItsFile`,
`TestBinaryGroupKeysOfALaterJoinedFileAreReported` and `TestJoinPartsDoNotDependOnTheFirstInputFile`.
