# One rule for disk errors

## Problem

Four stores had four rules. The indexes deleted themselves after any error, the archive never gave up on one, the shard
index's rebuild skipped whatever failed once, and the replica's scrub took one `EIO` for corruption. Each rule was a bug:
see [the catalog](bugs/storage/open-error-deletes-catalog.md), [the archive](bugs/recovery/bad-sector-disables-archive.md),
[descriptors](bugs/storage/descriptor-exhaustion-crashes-node.md) and [syncs](bugs/recovery/failed-sync-panics-coordinator.md).

## Decision

Package `diskerror` decides, and [the storage design](../docs/design/storage.md#disk-errors) has the table. The hard case is
`EIO`, which a bad sector and an outage of the whole device both return. Repeating the read does not separate them, because an outage
can last any time. So a read is a bad sector only if it fails three times, and a byte was written, synced and read back from
the device before each repeat. An outage fails that probe.

## Options that failed

- **Retry `pebble.Open` in the process.** A test that failed each call in turn crashed with a division by zero: an `Open` that
  fails after it has flushed the log frees its file cache, and leaves a compaction running. So the process starts again instead.
- **Trust `pebble.IsCorruptionError`.** Pebble does not mark every corrupt manifest. The rule is the reverse: an error
  that holds a code of the operating system is not corruption, unless it is a missing file or a bad sector.
- **Recover the committer's panic.** Pebble panics while it holds its commit mutex, and a rotation of the log panics
  in other ways. The file system now reports a failed write of the log before Pebble sees it.

## Cost

A bad sector takes 0.1 s and two syncs to establish, for each block that a rebuild of the shard index meets. On a disk without
a free block, the probe fails, so the error stays transient until there is space to rebuild.
