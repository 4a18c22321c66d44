# A full storage node opens no pinned version after a key rotation

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Three of five storage nodes had 8 MiB free during `rotate-keys` and `retire-keys`. They got new certificates, but
answered `get-checkpoint` for an old version with "no signed checkpoint". With the coordinators and the other two nodes down,
a pull of that version timed out (2 of 2 runs). It succeeded with free disks, and with 0.5.0.

**Cause.** The retirement invalidates the founding pool key and the stored checkpoint. `checkpointRelay.saveCheckpoint` keeps
the new one only in the catalog's index, which takes no write under 16 MiB.

**Fix.** The relay also keeps the newest verified checkpoint in memory, and verifies it again before each use.

**Cost.** A full node that restarts needs one other node to get the checkpoint again.

**Test.** `TestFullDiskServesPinnedVersionsAfterARotation`.
