# A retrained generator was ignored after a restore of the budget ledger

**Found by.** The independent check of 0.5.0 (a model), in the site area.

**Symptom.** `site train` succeeded, and the site kept publishing from the generator that it had replaced.

**Cause.** The newest artifact is the one with the largest sequence number, and a new number was the count of charges.
The restored ledger lacked two interrupted fits.

**Fix.** A new sequence number exceeds every one in the ledger and in the artifacts' headers, and a merge never lowers
one.

**Test.** `TestRetrainedArtifactIsNewestAfterARestoreOfTheLedger`.
