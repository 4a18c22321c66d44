# A backup of 0.7.0 is restored without the rules for lost charges

**Found by** a tester of 0.8.0's fixes (a model).

**Symptom.** The guide started one coordinator, so the restored ledger stayed at cluster version 5. A repeated recall failed with "no such
generator", and a lost site that joined then could not publish even after the raise.

**Cause.** The rules for [lost recalls](restore-unblocks-recalled-generator.md) and [lost sites](lost-site-cannot-resend-charges.md) need
cluster version 6, and the raise ignored the joins before it.

**Fix.** The recall is refused with the upgrade error, and the guide starts or removes every coordinator first. The raise makes each site that
may have joined since the restore confirm its charges.

**Cost.** That includes pools that an earlier release restored. A running site confirms within 30 s, or at its next publish.

**Tests.** `TestRecallOfALostGeneratorWaitsForClusterVersion6`, `TestSiteThatJoinedAtClusterVersion5ResendsItsChargesAfterTheRaise`.
