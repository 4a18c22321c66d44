# A follower signs a version that no archive has

**Found by** an independent tester of the core (a model).

**How it showed.** The coordinators' responses reached the storage nodes 0.4 s late, and `alliance status` was healthy. During a
publish, a reader polled a follower's `get-checkpoint` for the next version. Every coordinator was lost right after the answer.
After `restore --backup`, `resume` kept the pool ID and rejected that release. The next publish gave the same version another
batch and another signed root, which breaks P5 and P6. A version that the leader had signed survived.

Cirrus's own clients ask storage nodes for checkpoints, so this needs a client that follows the protocol reference.

**Cause.** `getCheckpoint` relies on `ViewAgreed`, whose `waitForArchive` waits only for the storage nodes that poll this replica.
None polls a follower, so it returns at once. `get-page` waits for no archive on any coordinator.

**Open.** `TestFollowerSignsNoVersionThatTheArchivesLack` is expected to fail.
