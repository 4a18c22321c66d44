# After a new pool ID, a generator's recall cannot be repeated

**Found by** a tester of 0.8.0's development (a model).

**Symptom.** The backup lacked a generator and its recall. The repeated `recall --generator` failed with "no such generator". The site then
sent the charge again, and its next batch from that generator was accepted.

**Cause.** `validateSelector` required a charge, and the block was stored in the charge's record.

**Fix.** At cluster version 6, a recall may name a generator without a charge while its site has not confirmed its charges, or has
only an invitation to a restored pool. `ChargeArtifact` applies the block, and the auditor has the same rule. In that interval a
mistyped ID is not refused. Audit checkpoints have format 7, and are rebuilt once. A restored ledger of version 5 has the rule only after its raise.

**Test.** `TestRecallAfterANewPoolBlocksAGeneratorWhoseChargeIsLost`, `TestRecallAfterANewPoolAppliesToALaterCharge`.
