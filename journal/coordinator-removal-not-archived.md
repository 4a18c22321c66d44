# A coordinator's removal is acknowledged before any archive has it

**Found by** an independent tester of the core (a model).

**How it showed.** The coordinators' responses reached the storage nodes 0.4 s late, and `alliance status` was healthy.
`remove-node` reported a coordinator as removed, and every coordinator was lost right afterwards. After `restore --backup`, and a
start of every host with an empty disk, the removed one was a voter again. `resume` did not mention it, and `rotate-keys` sent it
the new private keys. The removal survived if another acknowledged command had followed it.

**Cause.** `removeCoordinator` waits for the archives only in `commitFence`, before the membership entry exists. It calls no
`waitForAgreement` after `RemoveMember`. `addCoordinator` has the same code, and was not tried.

**Open.** `TestCoordinatorRemovalWaitsForTheArchives` is expected to fail.
