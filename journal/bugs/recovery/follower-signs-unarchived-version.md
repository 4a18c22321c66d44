# A follower signs a version that no archive has

**Found by** an independent tester of the core (a model).

**How it showed.** The coordinators' responses reached the storage nodes 0.4 s late, and `alliance status` was healthy. During a
publish, a reader polled a follower's `get-checkpoint` for the next version. Every coordinator was lost right after the answer.
After `restore --backup`, `resume` kept the pool ID and rejected that release. The next publish gave the same version another
batch and another signed root, which breaks P5 and P6. A version that the leader had signed survived.

Cirrus's own clients ask storage nodes for checkpoints, so this needs a client that follows the protocol reference.

**Cause.** `getCheckpoint` relied on `ViewAgreed`, whose `waitForArchive` waits only for the storage nodes that poll this replica.
None polls a follower, so it returns at once. `get-page` and `get-log-index` waited for no archive on any coordinator.

**Fix.** The three calls end with `waitForArchivedVersion`. Each coordinator remembers the highest version that
is known to be archived. For a later one, the leader waits for the archives and confirms that it still leads, and a follower
asks the leader for that checkpoint. `get-log-index` also waits for the later recalls that it lists. A storage node still gets a
checkpoint without a leader ([unsigned-later-recall](../readers/unsigned-later-recall.md)), because it asks only for its catalog's version.

**Cost.** The first read of a new version takes an archive wait and a heartbeat round at the leader, and one call to the leader at a follower.
Without a leader, a follower refuses the versions above the highest that it has confirmed since it started. No format changes.

**Test.** `TestFollowerSignsNoVersionThatTheArchivesLack`. It no longer polls for a minute: it waits until each follower has applied
the version, requires every coordinator to refuse the three calls, and then to answer them once the archive syncs.
