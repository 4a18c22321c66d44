# A site exceeded its limit of pending releases

The independent check of 0.5.0 (a model) found this in its ledger area. 375 uploads that were opened below the limit of 1,024 left
1,375 releases pending.

**Cause.** The leader checked the limit only before the body was read, and reserved nothing.

**Fix.** The leader checks again when a registration arrives, and counts those that wait for their commit. Only the fixed
limit applies there: the lower one of an overload would discard uploads that are already stored.

**Cost.** An upload that is refused there has been written, and its shards must be collected.

**Test.** `TestConcurrentRegistrationsStayWithinThePendingLimit`.

The first version of the fix ended a reservation when the block's commit returned. The leader applies the registration
earlier, so the release counted twice meanwhile, and an existing test was once refused below the limit. A reservation now ends
when its release becomes pending (`TestAppliedRegistrationCountsOnceTowardThePendingLimit`).
