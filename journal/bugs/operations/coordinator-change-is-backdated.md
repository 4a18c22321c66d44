# The audit trail backdates a change of the coordinators, and omits its operator

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A second operator removed a coordinator. `audit report` listed the change as made by `(ledger)`, at the time of the
preceding event, 15 s before the command began. `add-node` is recorded in the same way. The removal of a storage node had the
right actor and time.

**Cause.** A membership entry carried neither, so `SetCoordinators` repeated the preceding event's time. `declare-lost` had the same
fault. A learner's promotion records no event. A restore has no operator, and only the change that follows an amendment of it could
repeat an earlier time.

**Fix.** The entry carries a `protocol.Attribution`: the operator and the leader's time. A declaration spreads with its operator's
name, because another coordinator may propose the removal. A restore uses its host's time. The ledger uses the attribution from
cluster version 4 on. An event in the operator's `Fence` would not do: the change may still be refused, and no `Fence` precedes
the removal by `declare-lost`.

**Cost.** Membership entries and recovery polls have a new field, which 0.5.0 ignores. Below cluster version 4 the event stays
backdated, because every replica must compute the trail that 0.5.0 does.

**Tests.** `TestAuditTrailNamesTheOperatorWhoRemovedACoordinator`, `TestDeclareLostIsAttributedAndReplayedFromTheArchive`,
`TestRemovalNamesTheOperatorWhoDeclaredTheLossAtAnyVoter` and `TestCoordinatorChangeIsAttributedFromClusterVersion4`.
