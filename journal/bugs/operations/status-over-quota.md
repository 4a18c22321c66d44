# `site status` exited 0 at a site that had used its quota

**Found by.** The independent check of 0.5.0 (a model), in the site area.

**Symptom.** Every publish was refused with `over_quota`, and every line of the status was `ok`.

**Cause.** No answer to a site held its quota.

**Fix.** `get-publishing-problems` returns the caller's unused quota. A table fails if that is below an upper bound on a
batch of the default size, so the status can fail a few batches early.

**Test.** `TestStatusFailsIfTheQuotaHasNoRoomForABatch`.
