# A corrupt calibration batch blocks the removal of a dead node

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** One of two storage nodes was destroyed, and the other had one flipped bit in a calibration batch. Every batch of the pool
was intact. `remove-node` printed nothing for 100 s (3 of 3 runs). `lost_batches` was empty, and `alliance status` said that files may be
unreadable, and to start the dead node. Starting it with an empty disk ended the removal. Without the corruption, and with release
0.5.0, the removal took under 10 s.

**Cause.** Since [kept shards are verified](removal-relies-on-a-corrupt-shard.md), a corrupt one makes its file a lost file.
With half of its nodes silent, `checkLostFile` confirms a loss only after the recall of a pool batch that also needs those nodes.
Every such batch has moved by then, so no recall counts. By the code, a rejected batch, a model or a tile has the same effect.

**Suggested fix.** List such a file in `lost_batches`, with the advice to bring the node back or to start it with an empty disk.
`remove-node` then fails with that advice.

**Test.** `TestCorruptCalibrationDoesNotSilentlyBlockARemoval`, an expected failure.
