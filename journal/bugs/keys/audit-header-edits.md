# `audit verify` accepted an edited header

Found by the independent check of 0.5.0 (a model), in the operator's tools.

**Symptom.** An export passed with an unknown key or a second `note` in its first line, or without its last byte.

**Cause.** Only events were compared with their canonical encoding, and `bufio.ScanLines` accepts a missing line feed.
The same search found more edits that passed: CRLF line endings, and an added, repeated or differently padded signature,
which `note.Open` ignores.

**Fix.** The header must be canonical, every line must end with a line feed alone, and the head signs the number of its
signatures. A signature of a key that the verifier does not hold still cannot be checked.

**Cost.** An export that a transfer converted to CRLF is refused, with that explanation.

**Test.** `TestEditedHeaderOrLineEndingFails`. `FuzzVerify` had relied on the missing line feed, and now appends one.
