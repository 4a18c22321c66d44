# Bugs by root cause: storage

## A timeout decided that a file was lost

A migration skipped what it could not read, and each rule for when to skip released some holder too early.

| Entry | Subject |
|---|---|
| [corrupt-calibration-blocks-a-removal](corrupt-calibration-blocks-a-removal.md) | A corrupt calibration batch blocks the removal of a dead node |
| [remove-node-before-drain](remove-node-before-drain.md) | `remove-node` returned before the node was drained |
| [remove-node-without-majority](remove-node-without-majority.md) | `remove-node` could leave the storage nodes without a reachable majority |
| [lost-degraded-batch](lost-degraded-batch.md) | No node was healthy again after the recall of a lost, degraded batch |
| [removal-after-majority-loss](removal-after-majority-loss.md) | A recalled batch blocked every migration once most of its nodes were gone |
| [skipped-files-never-move](skipped-files-never-move.md) | Files that a migration skipped were not moved after their shards returned |
| [reused-address-blocks-skip](reused-address-blocks-skip.md) | A replacement at a dead node's address blocks the skip of lost files |
| [skipped-file-blocks-migration](skipped-file-blocks-migration.md) | A skipped file stops the migration of readable batches |
| [skipped-file-after-restart](skipped-file-after-restart.md) | A restart during a later migration hid a skipped file |
| [skipped-file-with-stopped-holder](skipped-file-with-stopped-holder.md) | A removed node left with a skipped file's shard while another holder was down |
| [upgraded-migration-reports-missing-shards](upgraded-migration-reports-missing-shards.md) | After an upgrade during a migration, intact files count as missing shards |
| [restart-ends-removal-wait](restart-ends-removal-wait.md) | A restart of the leaving node ended a removal's wait for a skipped file |
| [concurrent-skip-ends-removal-wait](concurrent-skip-ends-removal-wait.md) | A skip beside the last replacements ends a removal without the wait |
| [refused-link-stops-migration](refused-link-stops-migration.md) | One refused link stops a migration, and `remove-node` advises recalling intact batches |
| [removal-leaves-no-writable-majority](removal-leaves-no-writable-majority.md) | `remove-node` stops publishing while two storage nodes are partitioned or full |
| [recall-advised-for-answering-holder](recall-advised-for-answering-holder.md) | `remove-node` advises recalls although the leaving holder answers the operator |
| [removal-relies-on-unreachable-writers](removal-relies-on-unreachable-writers.md) | `remove-node` relies on the write quorum of nodes that no site reaches |
| [earlier-recalls-release-a-partitioned-holder](earlier-recalls-release-a-partitioned-holder.md) | Earlier recalls let a running holder leave with the only shards |
| [stale-recall-advice-after-link-repair](stale-recall-advice-after-link-repair.md) | Recalls are advised after the link to the leaving holder is repaired |
| [full-nodes-list-no-lost-batch](full-nodes-list-no-lost-batch.md) | Full storage nodes stop listing lost batches |
| [overlapping-recall-releases-a-partitioned-holder](overlapping-recall-releases-a-partitioned-holder.md) | A recall of a whole site lets a running holder leave with the only shards |
| [removal-relies-on-a-corrupt-shard](removal-relies-on-a-corrupt-shard.md) | `remove-node` releases the intact copies of a shard that is corrupt on the last node |

## A full disk

Repair, growth and garbage collection need the space that they are meant to free.

| Entry | Subject |
|---|---|
| [full-node-repair](full-node-repair.md) | A full node never repaired a corrupt shard |
| [full-disk-stops-serving](full-disk-stops-serving.md) | A storage node with no free byte hung reads, and served nothing after a restart |
| [full-reserve-blocks-growth](full-reserve-blocks-growth.md) | New files used up the reserve of full nodes, and the cluster could not grow |
| [full-disk-shutdown](full-disk-shutdown.md) | A node with a full disk ignored SIGTERM |
| [pool-index-behind-on-full-disk](pool-index-behind-on-full-disk.md) | A node on a full disk opened no view if its pool index was behind its log |
| [restart-without-inodes-hangs](restart-without-inodes-hangs.md) | A storage node that restarted without free inodes hung every read |
| [growth-blocks-garbage-collection](growth-blocks-garbage-collection.md) | Re-encoding filled full nodes until they could collect no garbage |
| [growth-frees-no-space](growth-frees-no-space.md) | Re-encoding never returned to the files that it had skipped |
| [growth-inflates-shards](growth-inflates-shards.md) | Adding a node rewrote files with larger shards on full nodes |
| [replacement-stalls-on-full-cluster](replacement-stalls-on-full-cluster.md) | Replacing a node of a full cluster stalls while every node runs |

## Layouts, repair and scrubbing

A shard or a quorum was counted that did not exist, or was rewritten without need.

| Entry | Subject |
|---|---|
| [add-node-replaced-running-node](add-node-replaced-running-node.md) | `add-node` with a running storage node's name dropped that node |
| [repair-discarded](repair-discarded.md) | The repair of a corrupt shard was discarded |
| [ledger-scrub](ledger-scrub.md) | The ledger's scrub read Pebble's block cache |
| [restart-forgot-corrupt-shard](restart-forgot-corrupt-shard.md) | A restart forgot a corrupt shard, and reported full redundancy |
| [segment-name-suffix](segment-name-suffix.md) | A copy of a segment file made a node erase the original's shards |
| [add-node-rewrites-files](add-node-rewrites-files.md) | Adding a node rewrote every file until the node ran |
| [stalled-disk-blocks-refit](stalled-disk-blocks-refit.md) | One stalled disk left the default view unreadable |
| [write-quorum-majority](write-quorum-majority.md) | The write quorum was not a majority |
| [outage-cancelled-reencoding](outage-cancelled-reencoding.md) | An outage of the coordinators cancelled the re-encoding that frees space |
| [outdated-node-fails-publishes](outdated-node-fails-publishes.md) | A storage node that missed an upgrade failed publishes |
| [idle-cluster-uses-wide-code](idle-cluster-uses-wide-code.md) | An idle cluster stored large batches with the wide code |
| [lost-files-block-repair](lost-files-block-repair.md) | Lost files stopped the repair of every later file |
| [refused-layout-blocks-migration](refused-layout-blocks-migration.md) | A refused layout blocked a migration silently |
| [unreadable-shards-recalled-as-lost](unreadable-shards-recalled-as-lost.md) | `abandon-lost-files` recalled batches whose shards a running node could not open |
| [node-accepts-later-cluster-version](node-accepts-later-cluster-version.md) | A storage node ran on the data of a later release |
| [site-exceeds-connection-limit](site-exceeds-connection-limit.md) | A site exceeded its connection limit while storage nodes were slow |
| [status-ignores-unreadable-segments](status-ignores-unreadable-segments.md) | The status said `ok reading` while the only holder could not open its segments |
| [inspection-windows-fill-memory](inspection-windows-fill-memory.md) | A storage node took nine times its `--memory-mib` |
| [snapshot-scans-sealed-records](snapshot-scans-sealed-records.md) | A ledger snapshot timed out on records that were already sealed |
| [wide-batch-never-regains-spare-shard](wide-batch-never-regains-spare-shard.md) | A wide batch never regained its spare shard |

## A decision on a lost file used stale or partial evidence

| Entry | Subject |
|---|---|
| [abandonment-ignores-pending-releases](abandonment-ignores-pending-releases.md) | An abandoned pending batch entered the pool |
| [abandonment-recalls-restored-batches](abandonment-recalls-restored-batches.md) | `abandon-lost-files` recalled restored batches |
| [backup-read-error-called-damage](backup-read-error-called-damage.md) | A failed read of a backup was called damage |
| [restore-files-skips-corrupt-files](restore-files-skips-corrupt-files.md) | `restore-files` skipped corrupt files |
| [unscorable-releases-block-verdicts](unscorable-releases-block-verdicts.md) | A dozen lost pending releases stopped all verdicts |

## A disk failed or stalled

| Entry | Subject |
|---|---|
| [corrupt-spool-file](corrupt-spool-file.md) | A corrupt spool file changed an accepted batch |
| [descriptor-exhaustion-crashes-node](descriptor-exhaustion-crashes-node.md) | A node crashed if it could not open a file for a moment |
| [open-error-deletes-catalog](open-error-deletes-catalog.md) | One failed `open` deleted an intact catalog |
| [stalled-disk-exhausts-threads](stalled-disk-exhausts-threads.md) | A stalled disk exhausted a storage node's threads |
| [stalled-minority-blocks-large-reads](stalled-minority-blocks-large-reads.md) | Large batches were unreadable beside a minority of stalled disks |

## One member could take a shared resource

| Entry | Subject |
|---|---|
| [queued-downloads-stall-publishing](queued-downloads-stall-publishing.md) | Queued downloads stalled publishing |
| [stalled-downloads-block-readers](stalled-downloads-block-readers.md) | Stalled downloads blocked other readers |
| [unchecked-uploads-stall-publishing](unchecked-uploads-stall-publishing.md) | Uploads of an uncharged generator stalled publishing |
| [unread-responses-exhaust-memory](unread-responses-exhaust-memory.md) | Unread responses exhausted a node's memory |
