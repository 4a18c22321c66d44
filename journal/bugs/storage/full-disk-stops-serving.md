# A storage node with no free byte hung reads, and served nothing after a restart

**Found by** the independent check of 0.5.0 (a model), in storage and in history, with a real `ENOSPC`.

**Symptom.** The catalog stopped without being reported as lagging, and `get-latest` hung. After a restart, the node
completed no TLS handshake until space was freed.

**Cause.** `RetryingFS` blocks each of Pebble's writes while the disk is full. A commit and `pebble.Open` both write.

**Fix.** An index refuses an update under 16 MiB free or while a write is blocked, and the catalog then counts as lagging.
A read waits at most 5 s for the catalog. On a disk that takes no writes, an index opens read-only, and reopens with the
first update after space is freed. A shard index that is behind its segments denies no shard, and catches up before the
next write.

**Rejected.** A ballast file helps once: whatever filled the disk takes that space too.

**Cost.** One `statfs` for each update. A node with a missing or corrupt index on a full disk exits, and names the cause.

**Tests.** `TestStorageNodesServeAfterARestartOnFullDisks`, `TestIndexThatIsBehindOnAFullDiskDeniesNoShard`. They use
`RLIMIT_FSIZE`, which needs no root.
