# A joined file with blank patient IDs trains a generator without positive labels

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A file of 1,200 positive labels, joined by a unique accession number, had an empty patient ID column. `site check` failed,
with a refusal chance of 1.8%. `site train` spent the budget on 6,000 default labels (4 of 4 runs). This is a regression from
[dropping such rows](joined-file-is-not-filled-down.md): 0.5.0 reads all 1,200.

**Cause.** The file has the ID column, so `newJoinLimit` compares its unmatched patients, but the dropped rows name none.
The limit for a file without patient IDs, which would refuse it, does not apply.

**Fix.** Open. Counting the dropped rows would let one patient decide a refusal. The limit for files without IDs would refuse
correct files of few positives. Matching by the key alone gave one patient's scan to thousands, which is worse.

**Test.** `TestJoinWithOnlyBlankPatientIDsIsReadOrRefused` is expected to fail.
