# One silent storage node stopped the restore of tiles and files

**Found by** a tester of 0.8.0's development (a model). With one node paused, `restore-tiles` and `restore-files` failed
after 30 s, and restored nothing.

**Cause.** The leader first tried to read each tile from every node, and waited 5 s for the silent one. The operator's
attempt also ends after 5 s, and nothing remembered the node. A download of tiles could wait in the same way.

**Fix.** A node whose call fails after a second goes last for a minute. The check before a restore ends after 3 s, or 0.5 s
while a node is silent.

Skipping the silent node was not enough: if its shard could complete the tile, every other node waits for it too.

**Cost.** A restore may store a tile again that is only slow to read.

**Test.** `TestLostTilesAreRestoredAndCopiedWhileANodeIsPaused`.
