# A join reads every file's numbers as those of its first file

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A join matched a comma file, and then a semicolon file in which 8,000 patients had a ferritin of `1.200`. Those were read
as 1.2 without an issue, and `site train` spent epsilon 2 (2 of 2 runs). When the semicolon file sorted first, `site check` reported
`ambiguous_number` and `site train` refused, as the reference states. 0.5.0 does the same.

**Cause.** `selectNotation` gets the join's first file, because a `joinedRow` does not record its own.

**Fix.** None yet. Select the notation by each row's file, as [image paths](joined-manifests-share-first-directory.md) also require.

**Test.** `TestJoinedSemicolonFileHasItsOwnNotation`, an expected failure.
