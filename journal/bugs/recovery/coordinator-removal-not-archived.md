# A coordinator's removal is acknowledged before any archive has it

**Found by** an independent tester of the core (a model).

**How it showed.** The coordinators' responses reached the storage nodes 0.4 s late, and `alliance status` was healthy.
`remove-node` reported a coordinator as removed, and every coordinator was lost right afterwards. After `restore --backup`, and a
start of every host with an empty disk, the removed one was a voter again. `resume` did not mention it, and `rotate-keys` sent it
the new private keys. The removal survived if another acknowledged command had followed it.

**Cause.** `removeCoordinator` waited for the archives only in `commitFence`, before the membership entry existed. It called no
`waitForAgreement` after `RemoveMember`. `addCoordinator` had the same bug.

**Fix.** Both handlers wait for agreement and for the archives after the change, as every ledger command does. If the wait
fails, they answer `outcome_unknown`, and the client repeats the idempotent call.

**Cost.** One more archive sync for each `add-node` or `remove-node` of a coordinator.

**Tests.** `TestCoordinatorRemovalWaitsForTheArchives` and `TestCoordinatorAdditionWaitsForTheArchives`.
