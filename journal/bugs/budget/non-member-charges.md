# Non-members could charge for a table after any restore

**Found by** the independent check of 0.5.0 (a model), area operator.

**Symptom.** The exemption for lost charges never ended.

**Cause.** It tested the restore ID of the alliance, which is never cleared.

**Fix.** From cluster version 4 it tests that of the account, which the confirmation of the site clears. The audit
verifier keeps its exemption, because the trail does not record confirmations.

**Cost.** None.

**Test.** `TestNonMemberCannotChargeAfterItHasConfirmedItsCharges`.
