# One patient made training fail exactly

**Found by** the independent check of 0.5.0 (a model), in the privacy area.

**Symptom.** One patient decided whether a charge reached the exchange: by a FHIR attachment of 257 MiB, by a file of
their own that lacked a column, or, with `--accept-issues`, by being the only one whom the schema's label fitted.

**Cause and fix.** These are all the errors that reading and the input check can return.

| Error | Depends on | Now |
|---|---|---|
| An invalid mapping, date format, time zone or encoding; an unnamed patient ID | Settings and schema | Unchanged |
| A missing, repeated or unreadable path; FHIR mixed with other formats; an unsupported format; a lakehouse table | Paths and signatures | Unchanged |
| A truncated or corrupt gzip, Parquet, Excel or NumPy file | Damage, which no record causes | Unchanged |
| An array's type or shape, a nested Parquet column, an unknown Parquet time zone | The file's column types | Unchanged |
| An empty file, a missing or repeated column, or an unknown header unit, in **some** input files | One patient, if files are split by patient | The file is skipped. Its patients are a term of the noisy check. |
| The same in **every** input file or in a joined file; no patient ID column; no sheet or two | Headers | Unchanged |
| A FHIR line over 256 MiB | One patient | No limit |
| No record; no usable row with `--accept-issues` | One patient | The noisy check, or none with the flag |
| A panic of an image decoder (none is known) | One patient | The image is unreadable |
| 100 million rows, 10 million scans, a workbook of 4 GiB | The total size | Unchanged |

A cell or record never gives an error, and a fit fails only on a schema of the wrong kind.

**Not fixed.** A header is taken as public, which is wrong if a column exists only because one patient has a value in it.
Training without any header that fits would spend the budget on every mistyped mapping. One patient can also take an
export over a size limit, or over the machine's memory. `TestColumnOfOnePatientDecidesNoError` shows the first.

**Cost.** Memory grows with the longest FHIR line. `site train` continues without a skipped file of under about
1,000/epsilon patients, while `site check` fails. An input without a record passes the check once in 1,100 attempts.

**Tests.** `TestLargeAttachmentFailsNoRead`, `TestFileOfOnePatientDoesNotRefuseTraining`,
`TestAcceptedIssuesNeedNoUsableRow`.
