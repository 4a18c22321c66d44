# A long FHIR line, or too many rows, exhausted the memory

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** A FHIR line of 3 GiB, and a CSV file of 101 million rows, ran out of memory instead of being refused.

**Cause.** A FHIR line had no limit, because it may hold several patients. The limit on rows was checked only on those in memory.

**Fix.** A line over 1 MiB loses its `data` and `div` strings while it is read; neither is used. If more than 128 MiB remain, the input is refused.
Once a tenth of the row limit is in memory, the records of all files are counted in a pass that keeps none.

**Rejected.** Dropping the line: one patient could remove the others in it. Counting newlines: a quoted note has many.

**Cost.** A Bundle of over 128 MiB on one line must be split. `site check` of 12 million rows took 10.1 to 10.9 s on two cores, against 8.8 to 10.0 s.

| Input of `site check` | Result | Seconds | Peak MiB |
|---|---|---|---|
| A line with an attachment of 3 GiB | Read | 4.2 | 38 |
| A line with 3 GiB of Observations | Refused | 1.3 | 443 |
| A line with 127 MiB of Observations | Read | 10.7 | 2,668 |
| 101 million CSV rows | Refused | 18.4 | 1,877 |

**What remains.** A pipe cannot be read twice, and the rows of a grouped input cannot be counted without their keys.

**Tests.** `TestOversizedFHIRLineIsNotLoadedWhole`, `TestLongFHIRLineKeepsItsObservations`, `TestFHIRLineOverTheLimitIsRefused`,
`TestInputOverTheRowLimitIsRefusedBeforeItIsLoaded`.
