# A repeated restore made decisions that no operator had asked for

**Found by** an independent tester (a model).

**Symptom.** A second restore replayed an archive that had added a storage node, lifted a suspension and replaced a key.
`resume` undid all three.

**Cause.** The storage nodes had copied the first restore's outdated directory, whose revision is a time. They reported
each difference from the archive's directory as a later decision.

**Fix.** The state that replaces a restore records that one's revisions, and the members that were suspended or revoked
during it. Of those revisions, only these decisions are repeated.

**Regression.** A suspension that the first restore inherited and imposed again counted as inherited; see
`repeated-restore-drops-suspension.md`.

**Test.** `TestRepeatedRestoreRepeatsOnlyTheDecisionsMadeDuringTheFirst`.
