# A misspelled `source` beside an ID join falls back to `labels`

**Found by** a developer of 0.6.0 (a model), as the cost of [ignoring a join's unmapped
fields](npz-refused-by-one-joined-file.md).

**Symptom.** A joined file supplied the patient ID and `diagnosis`, and the label had `source: diagnossis`. The `.npz`
file's array `labels` was read without an issue. 0.5.0 does the same.

**Cause.** `allowsDefaultArray` cannot tell that mapping from one whose `source` names a field of a manifest.

**Fix.** The array is still read, but `site check` fails with `ambiguous_source` if any joined file has an unmapped
field.

**Cost.** A mapping that is shared with a manifest fails too, until `source` names the array. Each joined file is opened
once more for each such `source`.

**Open.** `site train` does not refuse. An exact refusal for the unmapped field [was built and
undone](npz-refused-by-one-joined-file.md), because one patient's file can add or lack that field. Counting the patients
who have the field would be private, and so would refusing every `source` that names no field. But both refuse a correct
export that 0.5.0 trains on: the same files with `source: finding`, from a mapping that also serves a manifest. Only the
similarity of two names tells it from the misspelling, and a rule for that would be a guess.

**Tests.** `TestMisspelledSourceBesideAnIDJoinIsReported`. `TestMisspelledSourceIsNotTrainedOn` is expected to fail.
