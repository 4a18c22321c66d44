# A new leader serves a cached checkpoint that no archive has

**Found by** an independent tester (a model), in the fix of [follower-signs-unarchived-version](follower-signs-unarchived-version.md).

**Symptom.** The coordinators' responses took 0.15 s to reach the storage nodes. A reader asked the followers for the checkpoint of the
next version, which they withheld. The leader was killed, and its successor answered `get-latest` with that version at once. Every
coordinator then lost its disk. After the restore, the same pool ID signed the version with another root, and the first batch was
rejected, which breaks P5 and P6. This happened in 3 of 3 runs, and in 0 of 3 in which the reader asked for a page instead.

**Cause.** `signCheckpoint` caches its answer before `waitForArchivedVersion` runs, and on a follower its own `readAgreed` waits for no
archive. `getLatest` relies on that `readAgreed`, which a cache hit skips.

**Fix.** The cache's key includes the term in which the coordinator leads.

**Test.** `TestNewLeaderServesNoCachedCheckpointThatTheArchivesLack`.
It waits for the archive's first poll of the new leader. Its first form did not, and so also covered `expectArchives`, but needed
that poll within 1 s. `TestNewLeaderWaitsForTheFirstPollOfTheArchives` covers that call now.
