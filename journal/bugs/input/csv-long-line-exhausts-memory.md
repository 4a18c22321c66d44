# One long line exhausted the memory

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** A line of 1.5 GiB crashed `site check` under a limit of 4 GB.

**Cause.** Up to 1 GiB of a line was kept, only to find whether it opens a quoted field. So were the lines after an open
quote.

**Fix.** Beyond the size of a record, only the 1 MiB parts of a line that hold a quote are kept, up to 64 MiB, and the
ends of the others. After 8 MiB of lines, a second reader of the file continues the search for the closing quote, which
then has no limit. A FHIR line is still loaded whole, because it may hold several patients.

**Wrong guess.** Shortening lines seemed enough, but a quoted field of 750 MB in short lines still crashed.

**Cost.** A file with such a quote is read up to three times. `quoted_records` counts only the lines of the first 8 MiB.

**Tests.** `TestOversizedLineIsNotHeldInMemory`, `TestLongSearchForAClosingQuoteIsNotHeldInMemory`.
