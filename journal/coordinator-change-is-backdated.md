# The audit trail backdates a change of the coordinators, and omits its operator

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A second operator removed a coordinator. `audit report` listed the change as made by `(ledger)`, at the time of the
preceding event, 15 s before the command began. `add-node` is recorded in the same way. The removal of a storage node had the
right actor and time.

**Cause.** A membership change carries neither, so `SetCoordinators` repeats the preceding event's time. The operator's `Fence`
records no event.

**Fix.** None yet.

**Test.** `TestAuditTrailNamesTheOperatorWhoRemovedACoordinator` is expected to fail.
