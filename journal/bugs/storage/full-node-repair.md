# A full node never repaired a corrupt shard

**Found by** the independent check of 0.5.0 (a model), in the storage area.

**How it showed.** With 250 MiB free, a corrupt shard of 30 kB stayed corrupt.

**Cause.** A repair required the free space that a new file needs.

**Fix.** A shard that the node already has a record of is rebuilt from the reserve, since its replacement frees as much as
it takes. Absent shards still wait: on a full node they would use up the reserve that a migration to added nodes needs.

**Test.** `TestFullNodeRepairsACorruptShard`.
