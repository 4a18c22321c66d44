# A label's `source` that an `.npz` file lacks falls back to `labels`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The label had `source: final_diagnosis`, a field of a joined file. Training used the array `labels`
instead: 10,000 cases instead of 2,000. `site check` reported only `unused_join`, and it and `site train` succeeded. The
same arrays were read correctly from Parquet. 0.5.0 does the same.

**Cause.** `findArray` takes the default array even if the mapping names another source, and `openNumPy` renames it to
that source.

**Fix.** An explicit `source` selects the joined field or Hive partition of that name. If there is none, it falls back
to `labels` only if it is the column's own name, or if no array, partition or [whole
join](npz-refused-by-one-joined-file.md) is left unread. So one mapping still serves a manifest and a plain `.npz` file.
The same applies to `images`. Only headers decide, and `site train` skips such a file like any other whose header does
not fit.

**Cost.** A `source` that names no field is now refused if one of those is unread, even if `labels` was meant; remove it
from the mapping. The first file of each join is opened once more for each `source` that an `.npz` file lacks.

**Tests.** `TestJoinedFileSuppliesTheLabelOfANumPyFile`, `TestSourceSelectsADefaultArrayOnlyIfUnambiguous` and
`TestNumPyFileWithoutTheSourceArrayIsSkipped`.
