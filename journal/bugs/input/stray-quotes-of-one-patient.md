# One patient's two quotes removed 5,000 others

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** In an export sorted by time, a quote that opened one patient's first note and one that ended the last made
every line between them one field.

**Cause.** Those bytes are valid CSV, and a quoted field may hold any lines.

**Fix.** A field whose first and last line are records with one patient ID, and that holds other records, is read as
separate lines. Its first line is then malformed. `multiline_fields` declares either reading for all fields.

**Limit.** No default is safe for every file. One file can be both the export D plus a patient with stray quotes, and an
export without D's patients plus one whose note lists them. Its rows cannot be within one patient of both. The default
therefore misreads a note of records that ends with its own patient's, and the stray quotes of two different patients.
Either declaration removes the doubt.

**Rejected.** Splitting whenever the first and last line look like records: any pasted list that ends with a record
would become patients again.

**Tests.** `TestStrayQuotesOfOnePatientRemoveNoOther`.
