# Reading files so that one record affects one patient

## Problem

Every sensitivity argument assumes that adding a patient changes only that patient's rows. The neighboring inputs are files, so the parser is part of the mechanism. Ordinary readers break the assumption in three ways: they infer the dialect from the data, they let a bad record consume its neighbors, and they stop at the first error, which makes the existence of a release depend on one patient.

## CSV quoting

A file of 10,000 records, in which record 101 opens a quote and never closes it:

| Reader | Rows kept | Line breaks in quoted notes |
|---|---|---|
| `encoding/csv`, skipping errors | 100 | read |
| `encoding/csv` with `LazyQuotes` | 100 | read |
| One record per line (not built) | 9,999 by construction | every such record is lost |
| **Chosen:** a line that is a whole record always stands alone; other lines join only if they form exactly one valid record | 9,999 | read |

The cost is a parser of our own, about 150 lines, and one deviation from RFC 4180: a note that holds a complete row on a line of its own is read as that row. No parser can tell that case from an unclosed quote. Two fuzzers cover it: agreement with what `encoding/csv` writes (368,000 inputs), and independence of the text before and after a whole record (285,000 inputs). Neither found a failure.

A record with extra fields is dropped even if they are blank, because an unquoted decimal comma looks the same and shifts every later column.

The deviation was a privacy leak, and [was later removed](bugs/input/quoted-note-becomes-patients.md).

## Decimal marks

A vote over the column is the usual way to read `1,234`, and one record can tip a vote for all others. Instead, the separator comes from the header and each cell is read alone. Most cells have one valid reading. Where there are two, the schema's public range often excludes one. The rest are missing and reported until the mapping sets `decimal`. The same reasoning rules out detecting encodings, date formats and units from values, and scaling DICOM images by statistics of the whole set.

It has a price. In the locale-damaged copy of the Coimbra data (Patrício et al., UCI), 171 cells of four columns look like `467.408.667` and 74 more are out of range, but `88.071` for 8.8071 is a valid number. The reader may not discard it because of its neighbors, so the report tells the operator that the whole file is suspect.

## DICOM

The first plan was `github.com/suyashkumar/dicom` v1.1.0. It allocates each element's declared length before reading it: a 9,830-byte file with one corrupt length made it allocate 4,098 MiB. With a decoder on every core, a few such files could end a fit. Our element reader only slices the file. On the five of pydicom's 78 sample files that it accepts, its output correlates above 0.9999 with pydicom's; it reports the other 73 as unsupported or unreadable. 730,000 fuzz inputs found no failure. Lossless JPEG and JPEG 2000 are not decoded, which is a real gap for archives that store them.

## What training prints

Counts of bad cells are useful and private, and standard output often ends in a log collector. `site train` shows them only on a terminal and in the private report; `site check` always does. One refusal does depend on the data: with no usable row at all, training stops before the charge. It distinguishes an empty hospital from one with a single patient, and prevents the likely accident of spending epsilon 2 on an unmapped label. A threshold such as "5% unreadable" was rejected, because a real hospital can sit on it.

## Wrong guesses

- Test codes shared the normalization of patient IDs, in which `NA` is missing. So the code `Na`, sodium, matched records with a blank code. Codes now have their own function, and a test.
- Re-saved copies of public files showed that full-width digits, trailing NUL bytes and time offsets without a colon were reported as unreadable. They are now read.

## Speed

All formats produce blocks of 2,048 records, which are encoded in parallel and collected in order. On 2 million rows × 40 columns, CSV and Parquet each take about 16 CPU-seconds, or 2 to 4 s on 16 busy cores. The largest item, 27%, is the binary search onto the grid. Typed paths for each format could remove much of the rest, but a site reads its records a few times a year, so there is one path.

## Exports as other tools write them

Thirty-four small files from spreadsheets, Spark, pandas, R, SAS, FHIR servers and image archives were misread or refused.
Each fix had to keep a row independent of other patients' records.

| Input | Chosen | Rejected, and why |
|---|---|---|
| Backslash escapes | A record that is well formed only with them is read with them | A dialect for the file: one record would choose it |
| R's row names | An error with both field counts, and `row_names` | Accepting one extra field: an unquoted decimal comma looks the same |
| Windows-1252 cells | An issue that names `encoding` | A fallback decoder: it guesses |
| Delta, Iceberg, Hudi | Refused | Replaying the log: checkpoints and deletion vectors make a partial reader silently wrong |
| Revised FHIR Observations | A first pass indexes revisions by patient and `id` | One pass, which must hold every record, since the last file may retract the first |
| A text cell `1.200` in a workbook | excelize's stored type, asked only for such cells | The text alone: the number 1.234 is stored as the same characters |
| Parquet time zones | The zone in the Arrow schema, read with the FlatBuffers runtime | pandas' own metadata, which Polars and R do not write |
| A year of birth | January 1 | July 1, which puts half of the newborns' results before their birth |
| Lossless DICOM | Still refused, with the command that converts it | Decoders of our own for four codecs. Two pure-Go codec modules were considered; neither could be obtained and evaluated. |

A wrong guess: IDs, test codes and categories shared one idea of "the same number". For IDs, merging is the safe
error. For codes it turned ICD-9 389 (hearing loss) into 0389 (septicemia), so they now keep every digit.
