# Bugs: storage

| Entry | Subject |
|---|---|
| [add-node-replaced-running-node](add-node-replaced-running-node.md) | `add-node` with a running storage node's name dropped that node |
| [remove-node-before-drain](remove-node-before-drain.md) | `remove-node` returned before the node was drained |
| [remove-node-without-majority](remove-node-without-majority.md) | `remove-node` could leave the storage nodes without a reachable majority |
| [storage-name-reuse](storage-name-reuse.md) | A reused storage node name made the removed node's key valid again |
| [pending-limit-bypass](pending-limit-bypass.md) | A site exceeded its limit of pending releases |
| [refused-uploads-grow-ledger](refused-uploads-grow-ledger.md) | Each publish that was refused for the quota added a record to the ledger |
| [full-node-repair](full-node-repair.md) | A full node never repaired a corrupt shard |
| [lost-degraded-batch](lost-degraded-batch.md) | No node was healthy again after the recall of a lost, degraded batch |
| [repair-discarded](repair-discarded.md) | The repair of a corrupt shard was discarded |
| [stale-node-recalls](stale-node-recalls.md) | A stale storage node hid a recall |
| [ledger-scrub](ledger-scrub.md) | The ledger's scrub read Pebble's block cache |
| [restart-forgot-corrupt-shard](restart-forgot-corrupt-shard.md) | A restart forgot a corrupt shard, and reported full redundancy |
| [segment-name-suffix](segment-name-suffix.md) | A copy of a segment file made a node erase the original's shards |
| [tolerance-during-growth](tolerance-during-growth.md) | During growth, status tolerated more failures than the files did |
| [upload-memory-starvation](upload-memory-starvation.md) | Six sites' slow uploads kept every honest scan batch out |
| [add-node-rewrites-files](add-node-rewrites-files.md) | Adding a node rewrote every file until the node ran |
| [full-disk-stops-serving](full-disk-stops-serving.md) | A storage node with no free byte hung reads, and served nothing after a restart |
| [full-reserve-blocks-growth](full-reserve-blocks-growth.md) | New files used up the reserve of full nodes, and the cluster could not grow |
| [removal-after-majority-loss](removal-after-majority-loss.md) | A recalled batch blocked every migration once most of its nodes were gone |
| [slow-link-blocks-repair](slow-link-blocks-repair.md) | A node behind a slow link repaired no shard |
| [slow-node-keeps-uploads](slow-node-keeps-uploads.md) | A slow storage node kept its uploads |
| [stalled-disk-blocks-refit](stalled-disk-blocks-refit.md) | One stalled disk left the default view unreadable |
| [write-quorum-majority](write-quorum-majority.md) | The write quorum was not a majority |
| [full-disk-shutdown](full-disk-shutdown.md) | A node with a full disk ignored SIGTERM |
| [forged-directory](forged-directory.md) | One storage node could install a forged directory on the others |
| [dashboard-counted-recalled-batches](dashboard-counted-recalled-batches.md) | The dashboard counted recalled batches |
| [dashboard-unknown-figures](dashboard-unknown-figures.md) | The dashboard showed unknown figures as facts |
| [checker-missed-fault-kinds](checker-missed-fault-kinds.md) | `make verify` passed while the known bugs of 0.5.0 existed |
| [restore-ignored-a-draining-node](restore-ignored-a-draining-node.md) | A restore ignored a draining storage node |
| [pool-index-behind-on-full-disk](pool-index-behind-on-full-disk.md) | A node on a full disk opened no view if its pool index was behind its log |
| [reencoding-collapses-on-slow-links](reencoding-collapses-on-slow-links.md) | Re-encoding discarded most of its writes on slow links |
| [restart-without-inodes-hangs](restart-without-inodes-hangs.md) | A storage node that restarted without free inodes hung every read |
| [upgrade-from-0.3.0-never-healthy](upgrade-from-0.3.0-never-healthy.md) | A rolling upgrade from 0.3.0 stopped at its first storage node |
| [lift-missed-by-paused-node](lift-missed-by-paused-node.md) | A storage node that missed a lift blocked the generator again |
| [growth-blocks-garbage-collection](growth-blocks-garbage-collection.md) | Re-encoding filled full nodes until they could collect no garbage |
| [growth-frees-no-space](growth-frees-no-space.md) | Re-encoding never returned to the files that it had skipped |
| [growth-inflates-shards](growth-inflates-shards.md) | Adding a node rewrote files with larger shards on full nodes |
| [slow-node-delays-migration](slow-node-delays-migration.md) | One node with a slow uplink delayed a migration without a bound |
| [replacement-stalls-on-full-cluster](replacement-stalls-on-full-cluster.md) | Replacing a node of a full cluster stalls while every node runs |
| [local-refusal-keeps-order-revision](local-refusal-keeps-order-revision.md) | A delayed change of nodes takes effect after a later command that the program refused |
| [failed-directory-save-not-retried](failed-directory-save-not-retried.md) | A disk that was once full leaves a storage node without its saved directory |
| [repeated-remove-node-fails](repeated-remove-node-fails.md) | The repeat of `remove-node` that a restore asks for fails |
| [skipped-files-never-move](skipped-files-never-move.md) | Files that a migration skipped were not moved after their shards returned |
| [reused-address-blocks-skip](reused-address-blocks-skip.md) | A replacement at a dead node's address blocks the skip of lost files |
| [skipped-file-blocks-migration](skipped-file-blocks-migration.md) | A skipped file stops the migration of readable batches |
| [end-of-drain-not-archived](end-of-drain-not-archived.md) | A restore undoes a drain after `remove-node` has said "can be shut down" |
| [data-directory-of-another-alliance](data-directory-of-another-alliance.md) | One storage node with another alliance's data gets the ledger replaced |
| [skipped-file-after-restart](skipped-file-after-restart.md) | A restart during a later migration hid a skipped file |
| [skipped-file-with-stopped-holder](skipped-file-with-stopped-holder.md) | A removed node left with a skipped file's shard while another holder was down |
| [storage-catch-up-over-a-slow-link](storage-catch-up-over-a-slow-link.md) | A storage node never catches up over a slow link |
| [upgraded-migration-reports-missing-shards](upgraded-migration-reports-missing-shards.md) | After an upgrade during a migration, intact files count as missing shards |
| [restart-ends-removal-wait](restart-ends-removal-wait.md) | A restart of the leaving node ended a removal's wait for a skipped file |
| [concurrent-skip-ends-removal-wait](concurrent-skip-ends-removal-wait.md) | A skip beside the last replacements ends a removal without the wait |
| [model-deadline-not-unavailable](model-deadline-not-unavailable.md) | A deadline during a model's download is not `ErrUnavailable` |
| [refused-link-stops-migration](refused-link-stops-migration.md) | One refused link stops a migration, and `remove-node` advises recalling intact batches |
| [removal-leaves-no-writable-majority](removal-leaves-no-writable-majority.md) | `remove-node` stops publishing while two storage nodes are partitioned or full |
| [older-checkpoint-replaces-unsaved-one](older-checkpoint-replaces-unsaved-one.md) | A full storage node replaces its unsaved checkpoint with an older one |
| [recall-advised-for-answering-holder](recall-advised-for-answering-holder.md) | `remove-node` advises recalls although the leaving holder answers the operator |
| [removal-relies-on-unreachable-writers](removal-relies-on-unreachable-writers.md) | `remove-node` relies on the write quorum of nodes that no site reaches |
| [earlier-recalls-release-a-partitioned-holder](earlier-recalls-release-a-partitioned-holder.md) | Earlier recalls let a running holder leave with the only shards |
| [stale-recall-advice-after-link-repair](stale-recall-advice-after-link-repair.md) | Recalls are advised after the link to the leaving holder is repaired |
| [full-nodes-list-no-lost-batch](full-nodes-list-no-lost-batch.md) | Full storage nodes stop listing lost batches |
| [overlapping-recall-releases-a-partitioned-holder](overlapping-recall-releases-a-partitioned-holder.md) | A recall of a whole site lets a running holder leave with the only shards |
| [removal-relies-on-a-corrupt-shard](removal-relies-on-a-corrupt-shard.md) | `remove-node` releases the intact copies of a shard that is corrupt on the last node |
| [replay-forgets-a-later-node](replay-forgets-a-later-node.md) | A replay discards the record of a later storage node |
