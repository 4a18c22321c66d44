# The older copy of an Observation was used

**Found by** a tester (a model).

**Symptom.** A correction lost if it added a coding, or named `Patient/7` for `Patient/007`.

**Cause.** Unordered copies needed equal lists of codings, and the index held the patient ID as written.

**Fix.** Copies that share a code are one test, and the index holds the canonical ID.

**Tests.** `TestCopyWithOtherSpellingSupersedes`.
