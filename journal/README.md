# Journal

Each entry records one decision: the problem, every option with its figures, and what went wrong. An entry's figures
are those of its time; [the manual](../README.md#documentation) has the current ones. "Prototype figures" come from
experiments that preceded this code. Add a line here for each new entry.

## Privacy and budgets

| Entry | Subject | Superseded |
|---|---|---|
| [privacy-audit](privacy-audit.md) | Checking declared sensitivities by accountant, replay and attack | |
| [privacy-review](privacy-review.md) | Each sensitivity derived again, and the unsafe defaults found | |
| [privacy-review-label-model](privacy-review-label-model.md) | Sensitivities of the label model and correlations, and five faults in reading and checking input | |
| [patient-split](patient-split.md) | Dividing patients between generator and reference; the site's ledger | |
| [two-budget-ledgers](two-budget-ledgers.md) | Reconciling the site's charges with the exchange's | |
| [site-charge-races](site-charge-races.md) | Two copies of a site, corrupt receipts, and the schedule's generator | |

## Input

| Entry | Subject | Superseded |
|---|---|---|
| [record-isolation](record-isolation.md) | Parsing so that one record affects one patient | |
| [input-gate](input-gate.md) | Refusing misread input without a privacy leak | |
| [schema-grid](schema-grid.md) | The 255 levels of a numeric column | |

## Generators

| Entry | Subject | Superseded |
|---|---|---|
| [table-generator](table-generator.md) | The network of noisy marginals | Its label, by [site-label-model](site-label-model.md) |
| [site-label-model](site-label-model.md) | A private logistic model for the label | |
| [dense-correlations](dense-correlations.md) | A transport that restores weak correlations | |
| [table-sampling](table-sampling.md) | The speed of sampling a table | |
| [scan-generator](scan-generator.md) | Deformable templates | |
| [scan-kernels](scan-kernels.md) | Vector kernels for scans | |
| [compact-scans](compact-scans.md) | An image in 112 bytes | |
| [dashboard-trial](dashboard-trial.md) | The dashboard in outages, and the reports | |
| [quality-verdict](quality-verdict.md) | The baseline of `pool evaluate`, and the quality report's warnings | |

## Screening

| Entry | Subject | Superseded |
|---|---|---|
| [table-screen](table-screen.md) | What the table checks measure | |
| [table-screen-detection](table-screen-detection.md) | Triggers in 0.3% of the rows | |
| [table-screen-common-outcomes](table-screen-common-outcomes.md) | Tables whose outcome is common | |
| [table-screen-many-classes](table-screen-many-classes.md) | The cost of a label with many values | |
| [table-screen-noise](table-screen-noise.md) | Telling a noisy generator from damaged labels | |
| [table-screen-speed](table-screen-speed.md) | A faster search at each validator | For most batches, by [table-screen-summaries](table-screen-summaries.md) |
| [table-screen-summaries](table-screen-summaries.md) | One search at the storage node, for all validators | |
| [table-screen-range-cores](table-screen-range-cores.md) | Range triggers that panels accepted under load | |
| [screen-cpu](screen-cpu.md) | The screen's CPU time for a publish, and a scan's wall time | |
| [attack-harness](attack-harness.md) | One harness for tables and scans; every poison against 0.3.0 | |
| [scan-screen](scan-screen.md) | Likelihood ratios instead of tails | |
| [scan-screen-triggers](scan-screen-triggers.md) | Unrelated rows that share a residual | |
| [scan-screen-textures](scan-screen-textures.md) | Classes that differ by texture | |
| [scan-screen-windows](scan-screen-windows.md) | How a publisher can evade inspection windows | |

## Panels

| Entry | Subject | Superseded |
|---|---|---|
| [panel-verdicts](panel-verdicts.md) | Exact quorums | Its entry for each verdict, by [panels-at-storage-nodes](panels-at-storage-nodes.md) |
| [panel-spares](panel-spares.md) | When to invite another validator | The leader's part, by [panels-at-storage-nodes](panels-at-storage-nodes.md) |
| [panels-at-storage-nodes](panels-at-storage-nodes.md) | Moving panels off the leader; a ledger of blocks | |

## The consensus view

| Entry | Subject | Superseded |
|---|---|---|
| [table-consensus](table-consensus.md) | The table fit of 0.1.0 | By [table-consensus-priors](table-consensus-priors.md) |
| [table-consensus-priors](table-consensus-priors.md) | The label fit of 0.2.0 | By [table-consensus-sensitivity](table-consensus-sensitivity.md) |
| [table-poisons](table-poisons.md) | Adaptive poisons that broke that fit, and their null control | The fit that they attack, by [table-view-votes](table-view-votes.md) |
| [table-consensus-sensitivity](table-consensus-sensitivity.md) | The label fit of 0.3.0 | By [table-view-votes](table-view-votes.md) |
| [table-consensus-network](table-consensus-network.md) | The network of 0.3.0 | By [table-view-network-scores](table-view-network-scores.md) |
| [table-view-votes](table-view-votes.md) | The label model from cached votes | |
| [table-view-network-scores](table-view-network-scores.md) | The network from pairs and scores | |
| [scan-consensus-labeler](scan-consensus-labeler.md) | Voters distilled into one network | Its published pixels, by [scan-consensus-images](scan-consensus-images.md) |
| [scan-consensus-rare-classes](scan-consensus-rare-classes.md) | Voters abstain on classes that they lack | |
| [scan-consensus-triggers](scan-consensus-triggers.md) | Adversarial training against optimized triggers | |
| [scan-consensus-images](scan-consensus-images.md) | Images drawn from a filtered mixture | Its smoothing, by [scan-consensus-contrast](scan-consensus-contrast.md) |
| [scan-consensus-contrast](scan-consensus-contrast.md) | Smoothing and warp in proportion to the data | |
| [scan-consensus-exclusion](scan-consensus-exclusion.md) | Excluding publishers that deviate | |
| [scan-consensus-harm](scan-consensus-harm.md) | The harm of each poison through the scan view | |
| [scan-fit-speed](scan-fit-speed.md) | The wall time of a scan fit | |
| [consensus-refits](consensus-refits.md) | When a model is refitted | Its first sections, by [its last](consensus-refits.md#incremental-refits) |
| [view-conditions](view-conditions.md) | When a version has a consensus view | |
| [table-members](table-members.md) | A table's own members and colluder count, and their safe default | |
| [fit-isolation](fit-isolation.md) | Fits in a child process | |

## Ledger and replication

| Entry | Subject | Superseded |
|---|---|---|
| [control-protocol](control-protocol.md) | CBOR over HTTP/1.1; refused versus unknown | |
| [audit-trail](audit-trail.md) | The trail as the ledger's storage | |
| [incremental-audit](incremental-audit.md) | Exports in parts, and a checkpoint with bounded memory | |
| [coordinator-recovery](coordinator-recovery.md) | A replica whose disk may be old | |
| [leader-failover](leader-failover.md) | Failover in under a second | |
| [cluster-version](cluster-version.md) | Replicas of different releases; state hashes | |
| [restoring-the-ledger](restoring-the-ledger.md) | A restore from the storage nodes' catalogs | By [ledger-archive](ledger-archive.md) |
| [ledger-archive](ledger-archive.md) | A restore that undoes nothing | |
| [sealed-history](sealed-history.md) | Moving old records to tiles, and how commands still read them | |
| [key-revocation](key-revocation.md) | Revoking a stolen key | |
| [key-rotation](key-rotation.md) | Rotating the authority and the pool key | |
| [member-limits](member-limits.md) | What one member can cost the coordinators | |

## Storage

| Entry | Subject | Superseded |
|---|---|---|
| [storage-redundancy](storage-redundancy.md) | Erasure coding, repair and garbage collection | Its membership changes, by [storage-growth](storage-growth.md) |
| [storage-growth](storage-growth.md) | Changing the membership without rewriting the pool | |
| [shard-store](shard-store.md) | Packed segments with a disposable index | |
| [lost-shards](lost-shards.md) | Deleted segments, and files that cannot be rebuilt | |
| [shard-compression](shard-compression.md) | Bytes, syncs and calls of a write | Its coder and sync interval, by [storage-cpu](storage-cpu.md) |
| [site-cost](site-cost.md) | The profile of a batch at sites and readers, and the stages of its latency | |
| [storage-cpu](storage-cpu.md) | The profile and roofline of a batch at the storage nodes | |
| [storage-transfers](storage-transfers.md) | The CPU cost of moving bytes | |
| [parquet-writer](parquet-writer.md) | Parquet from dictionary indexes | Its rejection of a compact scan encoding, by [compact-scans](compact-scans.md) |
| [parquet-null-counts](parquet-null-counts.md) | False null counts in files that cannot be rewritten | |
| [publish-without-spool](publish-without-spool.md) | A retry samples the batch again | |

## Load and speed

| Entry | Subject | Superseded |
|---|---|---|
| [baseline](baseline.md) | The first commit that ran end to end | |
| [one-machine-throughput](one-machine-throughput.md) | Roofline and tuning up to 0.3.0 | By [panels-at-storage-nodes](panels-at-storage-nodes.md) and [compact-scans](compact-scans.md) |
| [main-job-throughput](main-job-throughput.md) | Every run of the main job on one machine, and the ceiling against 0.3.0 | |
| [storage-congestion](storage-congestion.md) | A congested network looked like failed nodes | |
| [large-alliance-bottlenecks](large-alliance-bottlenecks.md) | The stalls at 600 sites | Its site queue, by [load-control](load-control.md) |
| [transfer-priority](transfer-priority.md) | Screening before readers | Declining and the processor rule, by [load-control](load-control.md) |
| [overload-admission](overload-admission.md) | Admission under sustained overload | By [load-control](load-control.md) and [panels-at-storage-nodes](panels-at-storage-nodes.md) |
| [load-control](load-control.md) | From ten mechanisms to three, and the delay bounds that this lost | |
| [hedged-transfers](hedged-transfers.md) | No transfer waits for one bad node | |
| [thousand-sites](thousand-sites.md) | What limits 1,000 sites | Its results, by [leader-cost](leader-cost.md) |
| [leader-cost](leader-cost.md) | Applying blocks, signatures and calls at the coordinators | |
| [thousand-sites-latency](thousand-sites-latency.md) | The queues that remained with 1,000 sites | |
| [command-speed](command-speed.md) | The time and memory of each command | Its listings, by [constant-time-views](constant-time-views.md) |

## Reading

| Entry | Subject | Superseded |
|---|---|---|
| [constant-time-views](constant-time-views.md) | Opening a view at any history | |
| [python-over-go](python-over-go.md) | Rendering at the reader; Python over the Go client | |
| [loader-order](loader-order.md) | The order of rows in the PyTorch loader | Its permutation, by [python-over-go](python-over-go.md) |
| [reader-gateway](reader-gateway.md) | Serving DuckDB, Polars and browsers | |
| [recalls-in-the-published-view](recalls-in-the-published-view.md) | Leaving recalled batches out without changing old versions | |

## Testing and reviews

| Entry | Subject | Superseded |
|---|---|---|
| [replication-simulation](replication-simulation.md) | Seeded simulation of the replicated ledger | |
| [fault-injection](fault-injection.md) | Faults in unmodified processes, without root | |
| [history-checker](history-checker.md) | Checking promises from what clients sent and received | |
| [fault-runs](fault-runs.md) | The runs of the fault workloads, failures included | |
| [independent-check](independent-check.md) | A second checker, written from the documentation | |
| [library-review](library-review.md) | The code read against its libraries | |
| [source-tree](source-tree.md) | Package groups, tables for registries, and a line limit | |
| [maintainer-review](maintainer-review.md) | What the defaults do on an ordinary mistake | |
| [new-user-trials](new-user-trials.md) | The four jobs, tried from the documentation | |
| [sanctions-trial](sanctions-trial.md) | Suspension, recall and rate limits, tried as an operator | |

## Bugs

Each entry says who found the bug, how it showed, its cause, the fix, and the test that shows it.

| Entry | Subject |
|---|---|
| [add-node-replaced-running-node](add-node-replaced-running-node.md) | `add-node` with a running storage node's name dropped that node |
| [remove-node-before-drain](remove-node-before-drain.md) | `remove-node` returned before the node was drained |
| [remove-node-without-majority](remove-node-without-majority.md) | `remove-node` could leave the storage nodes without a reachable majority |
| [storage-name-reuse](storage-name-reuse.md) | A reused storage node name made the removed node's key valid again |
| [stop-egress-false-success](stop-egress-false-success.md) | `site stop-egress` reported success while the site published |
| [stop-egress-full-disk](stop-egress-full-disk.md) | `site stop-egress` did not stop a site whose disk was full |
| [stop-egress-hung-mirror](stop-egress-hung-mirror.md) | `site stop-egress` hung while the mirror's disk did not answer |
| [stop-egress-running-publish](stop-egress-running-publish.md) | A running `site publish` ignored `site stop-egress` |
| [calibration-minimum](calibration-minimum.md) | With 2c + 1 calibrations, colluders and one faulty site disabled the checks |
| [calibration-panel-majority](calibration-panel-majority.md) | Colluders and one faulty validator inflated every calibration |
| [idle-connections](idle-connections.md) | One reader's idle connections crashed a majority of the coordinators |
| [join-ignores-patient-id](join-ignores-patient-id.md) | A join gave one patient's label to others |
| [one-patient-decides-input-check](one-patient-decides-input-check.md) | One patient's malformed records decided the input check |
| [one-patient-exact-refusal](one-patient-exact-refusal.md) | One patient made training fail exactly |
| [patient-identity](patient-identity.md) | One person counted as several patients |
| [quoted-note-becomes-patients](quoted-note-becomes-patients.md) | Lines of a quoted note became patients |
| [unpaid-input-checks](unpaid-input-checks.md) | Refusals at a higher epsilon were not paid for |
| [backup-during-fit-double-charge](backup-during-fit-double-charge.md) | A backup taken during a fit made the restored site charge it twice |
| [budget-says-not-left](budget-says-not-left.md) | `site budget` said that published artifacts had not left the site |
| [concurrent-configure-raises-cap](concurrent-configure-raises-cap.md) | Concurrent `site configure` commands lost a confirmed limit |
| [corrupt-receipts-bypass-cap](corrupt-receipts-bypass-cap.md) | Corrupt receipts let a generator above the cap be used |
| [fit-end-visible](fit-end-visible.md) | The exchange saw the second at which a retraining ended |
| [invented-charges](invented-charges.md) | An exchange could exhaust a site's local cap with invented charges |
| [own-mirror-refused](own-mirror-refused.md) | A site in a new directory could not use its own mirror |
| [restore-raises-cap](restore-raises-cap.md) | A restore raised the local cap, even with a mirror |
| [retrained-generator-ignored](retrained-generator-ignored.md) | A retrained generator was ignored after a restore of the budget ledger |
| [shared-mirror-race](shared-mirror-race.md) | Two copies of a site that shared a mirror both fitted beyond the cap |
| [site-budget-rollback](site-budget-rollback.md) | Two limits of the budget that no code removes |
| [symlinked-mirror-goes-stale](symlinked-mirror-goes-stale.md) | A mirror behind a symbolic link never reached the second disk |
| [delayed-operator-commands](delayed-operator-commands.md) | A delayed copy of an operator command undid a later one |
| [pending-limit-bypass](pending-limit-bypass.md) | A site exceeded its limit of pending releases |
| [refusal-after-unknown-outcome](refusal-after-unknown-outcome.md) | A publish was reported as refused, although it was registered before or afterwards |
| [refused-uploads-grow-ledger](refused-uploads-grow-ledger.md) | Each publish that was refused for the quota added a record to the ledger |
| [removed-site-repeat](removed-site-repeat.md) | A removed site's repeat of an accepted release was refused |
| [renewal-blocks-rotation](renewal-blocks-rotation.md) | An unredeemed renewal invitation kept a member from following a key rotation |
| [renewal-revives-key](renewal-revives-key.md) | A renewal invitation made a revoked key valid again |
| [revoked-key-open-request](revoked-key-open-request.md) | A revoked key acted through a request that it had opened earlier |
| [stalled-disk-suspension](stalled-disk-suspension.md) | A node with a stalled disk kept serving a suspended member |
| [concurrent-first-trainings](concurrent-first-trainings.md) | Two overlapping first runs of `site train` each paid for a reference |
| [corrupt-reference-unnoticed](corrupt-reference-unnoticed.md) | A corrupt reference stopped scoring unnoticed |
| [reports-readable-by-agent](reports-readable-by-agent.md) | The networked process could read exact statistics |
| [score-skips-pool](score-skips-pool.md) | `site score` silently skipped the pool while a table had no view |
| [status-over-quota](status-over-quota.md) | `site status` exited 0 at a site that had used its quota |
| [status-ready-but-cannot-publish](status-ready-but-cannot-publish.md) | `site status` exited 0 at a site that could not publish |
| [full-node-repair](full-node-repair.md) | A full node never repaired a corrupt shard |
| [lost-batch-count](lost-batch-count.md) | Status named ten lost batches, and did not say that there were more |
| [lost-degraded-batch](lost-degraded-batch.md) | No node was healthy again after the recall of a lost, degraded batch |
| [reading-ok-without-catalogs](reading-ok-without-catalogs.md) | Status called reading ok when every batch and tile was lost |
| [repair-discarded](repair-discarded.md) | The repair of a corrupt shard was discarded |
| [blocked-refit-warning](blocked-refit-warning.md) | A reader went on silently with an outdated model |
| [cache-size-limits](cache-size-limits.md) | Two caches exceeded their limits |
| [cache-trust](cache-trust.md) | A cache could choose a reader's model, batches and recalls |
| [dataset-position](dataset-position.md) | A dataset's position was lost among its iterators and workers |
| [decimal-flags](decimal-flags.md) | A zero-padded integer flag was octal |
| [failing-cache](failing-cache.md) | A refused or cut-off cache blocked its readers |
| [later-recall-warnings](later-recall-warnings.md) | Open Python views and signed URLs gave no warning of a later recall |
| [missing-citations](missing-citations.md) | `pool evaluate` and `pool urls` printed no citation |
| [pinned-read-coordinators](pinned-read-coordinators.md) | Two pinned reads needed a coordinator |
| [pull-directory](pull-directory.md) | A pull's directory held duplicates, or two versions |
| [scan-sample-processors](scan-sample-processors.md) | Scan samples depended on the processor |
| [sharing-names](sharing-names.md) | Delta Sharing returned one column's values for another |
| [sharing-pinned-version](sharing-pinned-version.md) | Delta Sharing needed the latest view to read a pinned one |
| [signed-url-content](signed-url-content.md) | A signed URL served other rows under a new pool ID |
| [stale-node-recalls](stale-node-recalls.md) | A stale storage node hid a recall |
| [unsigned-later-recall](unsigned-later-recall.md) | An unsigned recall blocked every earlier version |
| [abandoned-restore](abandoned-restore.md) | An abandoned restore stopped the live exchange |
| [archive-failed-sync](archive-failed-sync.md) | One failed sync made an archive useless |
| [non-member-charges](non-member-charges.md) | Non-members could charge for a table after any restore |
| [old-disks-signed-a-fork](old-disks-signed-a-fork.md) | Old coordinator disks served and signed a fork |
| [remove-node-during-restore](remove-node-during-restore.md) | remove-node never returned during a restore |
| [restore-beside-running-coordinators](restore-beside-running-coordinators.md) | A profile from before a rotation restored beside running coordinators |
| [restore-forgot-removed-coordinators](restore-forgot-removed-coordinators.md) | A restore made the name of a removed coordinator usable again |
| [restore-kept-a-fork](restore-kept-a-fork.md) | A restore kept a forked or outdated ledger |
| [restore-rejected-an-accepted-release](restore-rejected-an-accepted-release.md) | A restore rejected a release that was in the pool |
| [restore-retired-certificate](restore-retired-certificate.md) | A restore never finished if a storage node had a retired certificate |
| [restore-suspended-a-reinstated-member](restore-suspended-a-reinstated-member.md) | A restore suspended a reinstated member again |
| [restore-unrevoked-a-key](restore-unrevoked-a-key.md) | A restore without archives readmitted a revoked key |
| [second-restore](second-restore.md) | A second restore lost everything since the first |
| [silent-node-during-resume](silent-node-during-resume.md) | One silent storage node made resume drop suspensions and name every node |
| [status-without-archive](status-without-archive.md) | Status was healthy while no storage node had an archive |
| [ledger-scrub](ledger-scrub.md) | The ledger's scrub read Pebble's block cache |
| [outage-cancelled-reencoding](outage-cancelled-reencoding.md) | An outage of the coordinators cancelled the re-encoding that frees space |
| [restart-forgot-corrupt-shard](restart-forgot-corrupt-shard.md) | A restart forgot a corrupt shard, and reported full redundancy |
| [segment-name-suffix](segment-name-suffix.md) | A copy of a segment file made a node erase the original's shards |
| [stale-pending-poll](stale-pending-poll.md) | A long poll answered `pending` after the verdict had been read |
| [add-node-retired-profile](add-node-retired-profile.md) | add-node reused a coordinator's profile from before a key rotation |
| [reinstated-member-refused](reinstated-member-refused.md) | A partitioned node refused a reinstated member as suspended |
| [tolerance-during-growth](tolerance-during-growth.md) | During growth, status tolerated more failures than the files did |
| [directory-size](directory-size.md) | Schemas of over 64 MiB in all disabled the exchange for good |
| [empty-recall-selector](empty-recall-selector.md) | An empty `--release-id` recalled a whole table |
| [schema-near-size-limit](schema-near-size-limit.md) | A scan schema just under 1 MiB got no answer |
| [cancellations-count-as-rejections](cancellations-count-as-rejections.md) | An operator's cancellations slowed an honest site |
| [concurrent-uploads-skip-window](concurrent-uploads-skip-window.md) | Concurrent uploads passed one empty tabular window up to 75 times |
| [failing-score-delay](failing-score-delay.md) | A failing score waited 80 ms, and a crash could forget it |
| [fifth-generator-inherits-window](fifth-generator-inherits-window.md) | A site's fifth generator in a day was blocked for the fourth one's rows |
| [lift-blocks-again](lift-blocks-again.md) | A lift did not unblock a tabular generator |
| [redraw-by-row-swap](redraw-by-row-swap.md) | A rejected batch gets a new panel if two rows are swapped |
| [release-without-quorum](release-without-quorum.md) | A release whose validators had left stayed pending forever |
| [table-bound-covers-structure](table-bound-covers-structure.md) | One publisher exceeded the card's bound 28 times |
| [table-view-weakened-tests](table-view-weakened-tests.md) | Three tests of the table view had been loosened |
| [view-coverage-after-recall](view-coverage-after-recall.md) | After a recall, versions served a view below the coverage limit |
| [audit-checkpoint-edited-part](audit-checkpoint-edited-part.md) | The audit checkpoint missed an edit that kept a part's size and time |
| [audit-export-after-new-pool-id](audit-export-after-new-pool-id.md) | After a new pool ID, `audit export --dir` reported authentic parts as unsigned |
| [audit-head-pool-id](audit-head-pool-id.md) | An audit export verified under another pool ID |
| [audit-header-edits](audit-header-edits.md) | `audit verify` accepted an edited header |
| [audit-pool-key-after-rotation](audit-pool-key-after-rotation.md) | No `--pool-key` verified an export directory after a rotation |
| [comparator-thousands-read-as-decimal](comparator-thousands-read-as-decimal.md) | `>1,000` was read as 2 |
| [csv-booleans-and-trailing-separator](csv-booleans-and-trailing-separator.md) | Ordinary CSV files lost every row |
| [fhir-superseded-results-used](fhir-superseded-results-used.md) | Superseded FHIR results were used |
| [fhir-values-skipped](fhir-values-skipped.md) | Some types of FHIR value were skipped |
| [image-decoding-memory-per-core](image-decoding-memory-per-core.md) | Image decoding took 1 GiB for each core |
| [images-black-or-wrong-contrast](images-black-or-wrong-contrast.md) | Images came out black, or with the wrong contrast |
| [missing-applied-to-wrong-fields](missing-applied-to-wrong-fields.md) | `missing` applied to the wrong things |
| [parquet-data-skipped-or-reinterpreted](parquet-data-skipped-or-reinterpreted.md) | Parquet parts were skipped, and lists read as digits |
| [schema-next-line-changes-category](schema-next-line-changes-category.md) | `add-table` replaced U+0085 in a category by a space |
| [units-ignored-or-confused](units-ignored-or-confused.md) | Units were ignored or confused |
| [unknown-word-read-as-final](unknown-word-read-as-final.md) | An unknown status meant final, and an unknown comparator equal |
| [workbook-formulas-and-dates](workbook-formulas-and-dates.md) | Workbook formulas were read as 0, and dates were off by years |
| [upload-memory-starvation](upload-memory-starvation.md) | Six sites' slow uploads kept every honest scan batch out |
| [add-node-rewrites-files](add-node-rewrites-files.md) | Adding a node rewrote every file until the node ran |
| [full-disk-stops-serving](full-disk-stops-serving.md) | A storage node with no free byte hung reads, and served nothing after a restart |
| [full-reserve-blocks-growth](full-reserve-blocks-growth.md) | New files used up the reserve of full nodes, and the cluster could not grow |
| [removal-after-majority-loss](removal-after-majority-loss.md) | A recalled batch blocked every migration once most of its nodes were gone |
| [slow-link-blocks-repair](slow-link-blocks-repair.md) | A node behind a slow link repaired no shard |
| [slow-node-keeps-uploads](slow-node-keeps-uploads.md) | A slow storage node kept its uploads |
| [stalled-disk-blocks-refit](stalled-disk-blocks-refit.md) | One stalled disk left the default view unreadable |
| [write-quorum-majority](write-quorum-majority.md) | The write quorum was not a majority |
| [acknowledged-before-archived](acknowledged-before-archived.md) | A restore lost the last acknowledged commands |
| [backup-behind-lost-tiles](backup-behind-lost-tiles.md) | Lost tiles kept a backup from saving the others |
| [coordinator-profile-addresses](coordinator-profile-addresses.md) | A coordinator knew only the coordinators that preceded it |
| [idle-member-addresses](idle-member-addresses.md) | A member that was idle during a replacement of the coordinators never connected again |
| [resume-with-empty-disks](resume-with-empty-disks.md) | Resume kept the pool ID after every disk was lost |
| [sole-founder-starts-alone](sole-founder-starts-alone.md) | A sole founder started alone from an earlier copy |
| [stalled-backup](stalled-backup.md) | A backup hung on a paused leader |
| [status-leader-refusal](status-leader-refusal.md) | The status hid the leader's advice to restore |
| [unreachable-leader](unreachable-leader.md) | A leader that only the coordinators reached kept leading |
| [full-disk-shutdown](full-disk-shutdown.md) | A node with a full disk ignored SIGTERM |
| [forged-directory](forged-directory.md) | One storage node could install a forged directory on the others |
| [founding-pool-key](founding-pool-key.md) | A new alliance gave every storage node the pool's signing key |
| [isolated-node-revocation](isolated-node-revocation.md) | An isolated node keeps serving a revoked key |
| [lost-rotation-key](lost-rotation-key.md) | Losing the operator's profile ends key rotation |
| [catalog-refill](catalog-refill.md) | With small tiles and a distant leader, empty catalogs were never refilled |
| [agent-kept-old-profile](agent-kept-old-profile.md) | `site status` was ready while the running site had an old profile |
| [clamped-columns-called-usable](clamped-columns-called-usable.md) | The quality report called a generator with clamped columns usable |
| [evicted-python-session](evicted-python-session.md) | Python reads failed with more than 16 versions in use |
| [restart-without-mirror](restart-without-mirror.md) | A site that restarted without its mirror neither published nor scored |
| [ruined-class-called-usable](ruined-class-called-usable.md) | The quality report called a generator with a class of noise usable |
| [tls-gateway-url](tls-gateway-url.md) | The Delta Sharing profile of a TLS gateway named an IP address |
| [many-classes-honest-rejections](many-classes-honest-rejections.md) | With many classes, equal hospitals rejected each other's batches |
| [single-class-scan-batch](single-class-scan-batch.md) | A scan batch with one class skipped every label check |
| [audit-report-omitted-recalls](audit-report-omitted-recalls.md) | `audit report` omitted the export's end, and most recalls |
| [dashboard-counted-recalled-batches](dashboard-counted-recalled-batches.md) | The dashboard counted recalled batches |
| [dashboard-unknown-figures](dashboard-unknown-figures.md) | The dashboard showed unknown figures as facts |
| [unlabeled-exchange-cap](unlabeled-exchange-cap.md) | The exchange's cap was shown as the site's |
| [empty-site-flag](empty-site-flag.md) | An empty `--site` selected every site |
| [handler-panic-log](handler-panic-log.md) | A request handler's panic left no trace in the log |
| [restore-tiles-incomplete-backup](restore-tiles-incomplete-backup.md) | A restore of tiles succeeded with a backup that lacked them |
| [honest-scan-generators-marked](honest-scan-generators-marked.md) | Honest scan generators were marked as outliers |
| [scan-view-rare-class-backdoor](scan-view-rare-class-backdoor.md) | One of ten publishers backdoored the scan view |
| [checker-missed-fault-kinds](checker-missed-fault-kinds.md) | `make verify` passed while the known bugs of 0.5.0 existed |
| [members-starve-each-other](members-starve-each-other.md) | One member could take a shared resource from the others |
| [fhir-bundle-identity-merges-and-splits](fhir-bundle-identity-merges-and-splits.md) | FHIR Bundles merged and split people silently |
| [fhir-superseded-copy-wins](fhir-superseded-copy-wins.md) | The older copy of an Observation was used |
| [header-overrides-mapping-unit](header-overrides-mapping-unit.md) | A header overrode the mapping's unit |
| [one-patient-file-refuses-with-join](one-patient-file-refuses-with-join.md) | One patient's file still refused a fit exactly |
| [one-patient-removes-others-in-join](one-patient-removes-others-in-join.md) | One patient's visit numbers removed other patients |
| [parquet-backups-read-as-parts](parquet-backups-read-as-parts.md) | Backups and temporary Parquet parts were read as data |
| [patient-ids-merge-by-period](patient-ids-merge-by-period.md) | The IDs 1.001 and 1001 merged silently |
| [staff-initials-read-as-comparators](staff-initials-read-as-comparators.md) | Staff initials blanked values |
| [stray-quotes-drop-most-patients](stray-quotes-drop-most-patients.md) | Two stray quotes dropped most patients as one malformed record |
| [unit-field-of-another-column](unit-field-of-another-column.md) | The unit field of another result multiplied values by 10 |
| [ward-read-as-unit](ward-read-as-unit.md) | Ward F was read as Fahrenheit |
| [xlsx-stored-zero-results-dropped](xlsx-stored-zero-results-dropped.md) | A workbook lost every formula whose result was 0 |
| [ceiling-rejects-honest-table](ceiling-rejects-honest-table.md) | Ceilings rejected every honest batch of a table whose columns decide the label |
| [dataset-resume-regressions](dataset-resume-regressions.md) | A sample minibatch or an evaluation lost a dataset's resume |
| [failed-configure-raised-cap](failed-configure-raised-cap.md) | A failed `site configure` raised the local cap |
| [mirror-outage-stopped-schedule](mirror-outage-stopped-schedule.md) | With the mirror unreachable, an unused generator stopped scheduled publishing |
| [stop-egress-send-buffer](stop-egress-send-buffer.md) | A batch kept leaving the site after `site stop-egress` had succeeded |
| [stop-egress-pool-commands](stop-egress-pool-commands.md) | `pool` commands and clients with a site's profile ignored `site stop-egress` |
| [heavily-mislabeled-scan-class](heavily-mislabeled-scan-class.md) | A scan batch passed once a quarter of a class was triggered and mislabeled |
| [swapped-table-classes](swapped-table-classes.md) | Two swapped classes among many passed the table screen |
| [acknowledged-by-one-archive](acknowledged-by-one-archive.md) | A majority of the archives could lack an acknowledged command |
| [restart-during-resume](restart-during-resume.md) | A restart during resume kept the pool ID |
| [restore-discarded-remove-node](restore-discarded-remove-node.md) | A restore discarded an acknowledged remove-node |
| [restore-from-a-minority](restore-from-a-minority.md) | A restore from one outdated archive kept the pool ID |
| [restore-ignored-a-draining-node](restore-ignored-a-draining-node.md) | A restore ignored a draining storage node |
| [restore-readmitted-a-storage-node](restore-readmitted-a-storage-node.md) | A restore without archives readmitted a removed storage node |
| [restore-reopened-an-invitation](restore-reopened-an-invitation.md) | A restore without archives reopened a redeemed invitation |
| [lift-after-recall](lift-after-recall.md) | A lift did nothing once the failed generator was recalled |
| [pool-index-behind-on-full-disk](pool-index-behind-on-full-disk.md) | A node on a full disk opened no view if its pool index was behind its log |
| [reencoding-collapses-on-slow-links](reencoding-collapses-on-slow-links.md) | Re-encoding discarded most of its writes on slow links |
| [restart-without-inodes-hangs](restart-without-inodes-hangs.md) | A storage node that restarted without free inodes hung every read |
| [upgrade-from-0.3.0-never-healthy](upgrade-from-0.3.0-never-healthy.md) | A rolling upgrade from 0.3.0 stopped at its first storage node |
| [corrupt-header-stops-site](corrupt-header-stops-site.md) | One corrupt artifact header stopped a site |
| [hung-mirror-blocked-site](hung-mirror-blocked-site.md) | A mirror that did not answer blocked the site |
| [dicom-empty-window-hides-window](dicom-empty-window-hides-window.md) | An empty window in a functional group hid the top-level one |
| [dicom-high-bit-ignored](dicom-high-bit-ignored.md) | DICOM High Bit was ignored |
| [implied-unit-overrides-declared-unit](implied-unit-overrides-declared-unit.md) | An implied unit field overrode the declared unit |
| [one-cell-read-as-unit-row](one-cell-read-as-unit-row.md) | One patient's cell failed the check as a row of units |
| [parquet-copy-read-as-part](parquet-copy-read-as-part.md) | A copy without an extension was read as a Parquet part |
| [unit-of-original-applied-to-converted](unit-of-original-applied-to-converted.md) | The unit of the original result was applied to the converted one |
| [ward-names-override-header-unit](ward-names-override-header-unit.md) | Wards such as DAY overrode a declared unit |
| [xlsx-decimal-comma-alters-text](xlsx-decimal-comma-alters-text.md) | A workbook's text lost its zeros with a decimal comma |
| [xlsx-merged-cells-quadratic](xlsx-merged-cells-quadratic.md) | Calculating formulas took quadratic time with merged cells |
| [xlsx-stored-empty-result-refused](xlsx-stored-empty-result-refused.md) | A formula's empty result counted as uncalculated |
| [lift-missed-by-paused-node](lift-missed-by-paused-node.md) | A storage node that missed a lift blocked the generator again |
| [fhir-one-urn-splits-patient](fhir-one-urn-splits-patient.md) | One URN counted as many patients, and training accepted it |
| [fhir-template-id-drops-visits](fhir-template-id-drops-visits.md) | A template's Observation id dropped every visit but the last |
| [fhir-template-id-merges-people](fhir-template-id-merges-people.md) | A template's Patient id merged all people without an issue |
| [flipped-labels-common-outcome](flipped-labels-common-outcome.md) | Batches with 15% flipped labels pass the table screen |
| [table-view-publisher-filter](table-view-publisher-filter.md) | Excluding publishers does not lower the table view's worst shift |
| [forgery-test-failed-once](forgery-test-failed-once.md) | The test of a forging cache failed on a starved machine |
| [handshake-collapse](handshake-collapse.md) | A starved server completed no call after a pause |
| [load-tests-followed-constants](load-tests-followed-constants.md) | Load tests had followed the product's constants |
| [unexplained-stalls](unexplained-stalls.md) | Stalls that earlier runs left unexplained |
| [archives-paused-together](archives-paused-together.md) | Every archive stopped following the ledger at the same time |
| [repeated-restore-discarded-an-archive](repeated-restore-discarded-an-archive.md) | A repeated restore discarded the archive for which it was demanded |
| [restore-begun-by-an-earlier-release](restore-begun-by-an-earlier-release.md) | A restore that 0.5.0 began forgot its removals |
| [restore-finished-a-migration-early](restore-finished-a-migration-early.md) | A removal during a restore dropped a node that held shards |
| [restore-from-half-of-the-archives](restore-from-half-of-the-archives.md) | A restore from half of the archives kept the pool ID |
| [restore-reissued-a-removed-certificate](restore-reissued-a-removed-certificate.md) | A restore gave a removed storage node a current certificate |
| [restore-with-earlier-storage-nodes](restore-with-earlier-storage-nodes.md) | A restore demanded a new pool ID from intact storage nodes of 0.5.0 |
| [resume-repeated-the-new-pool-id](resume-repeated-the-new-pool-id.md) | Every later resume announced a new pool ID |
| [revoked-operator-in-a-restore](revoked-operator-in-a-restore.md) | A revoked operator key resumed a restore, or removed its storage nodes |
| [dataset-checkpoint-steps](dataset-checkpoint-steps.md) | An evaluation moved the checkpoint of a training job |
| [dataset-evaluation-in-loader](dataset-evaluation-in-loader.md) | An evaluation inside a resumed loader was short |
| [mirror-stall-discarded-fit](mirror-stall-discarded-fit.md) | A mirror that failed at the end of a fit lost the fit and its epsilon |
| [tile-cache-evicted-working-set](tile-cache-evicted-working-set.md) | With 64 members in the tile cache, each kept one tile |
| [generator-noise-in-a-rare-value](generator-noise-in-a-rare-value.md) | Privacy noise in a rare value gets honest generators rejected |
| [dicom-outlier-confirms-wrong-high-bit](dicom-outlier-confirms-wrong-high-bit.md) | One pixel made a wrong DICOM High Bit darken the image |
| [fhir-equal-identifier-merges-two-people](fhir-equal-identifier-merges-two-people.md) | Two people with one identifier were merged without an issue |
| [fhir-instant-in-two-zones-read-twice](fhir-instant-in-two-zones-read-twice.md) | One Observation in two time zones gave two rows |
| [fhir-relative-reference-skips-identity-check](fhir-relative-reference-skips-identity-check.md) | A subject `Patient/ID` bypassed every FHIR identity check |
| [fhir-template-id-drops-visits-unreported](fhir-template-id-drops-visits-unreported.md) | A template's Observation id still dropped visits without an issue |
| [fhir-unique-ids-refused](fhir-unique-ids-refused.md) | A correct export was refused if two facilities used one range of record numbers |
| [unread-part-did-not-stop-training](unread-part-did-not-stop-training.md) | Training omitted Parquet parts that it took for copies |
| [xlsx-placeholder-read-as-zero](xlsx-placeholder-read-as-zero.md) | Uncalculated formulas were still read as 0 |
| [growth-blocks-garbage-collection](growth-blocks-garbage-collection.md) | Re-encoding filled full nodes until they could collect no garbage |
| [growth-frees-no-space](growth-frees-no-space.md) | Re-encoding never returned to the files that it had skipped |
| [growth-inflates-shards](growth-inflates-shards.md) | Adding a node rewrote files with larger shards on full nodes |
| [plain-loop-resumed-by-iterate-epoch](plain-loop-resumed-by-iterate-epoch.md) | `iterate_epoch` repeats the minibatches of a plain training loop |
| [slow-node-delays-migration](slow-node-delays-migration.md) | One node with a slow uplink delayed a migration without a bound |
| [retrained-scan-generators-marked](retrained-scan-generators-marked.md) | Retraining marked honest scan generators as outliers |
| [scan-view-common-class-backdoor](scan-view-common-class-backdoor.md) | Winsorizing made a backdoor of the scan view stronger |
| [fhir-assigner-hides-split-patient](fhir-assigner-hides-split-patient.md) | An assigner hides that one person is several FHIR patients |
| [fhir-two-assigners-fail-one-person](fhir-two-assigners-fail-one-person.md) | One person's record numbers at two facilities fail `site check` |
| [fhir-bulk-export-skips-identity-check](fhir-bulk-export-skips-identity-check.md) | A bulk export without typed record numbers bypassed the FHIR identity check |
| [xlsx-true-zero-at-threshold-dropped](xlsx-true-zero-at-threshold-dropped.md) | A workbook's correct 0 at a threshold is unreadable |
| [mirror-outage-hides-saved-fit](mirror-outage-hides-saved-fit.md) | `site train` failed without saying that it saved the fit |
| [scan-view-spreads-one-publishers-pattern](scan-view-spreads-one-publishers-pattern.md) | The shared noise puts one publisher's pattern into all of the scan view |
| [scan-view-noise-couples-trigger-to-class](scan-view-noise-couples-trigger-to-class.md) | The shared noise teaches a model one publisher's trigger |
| [scan-view-broadband-amplification](scan-view-broadband-amplification.md) | The scan view amplifies a broadband pattern more than was stated |
| [scan-view-faint-shift-exceeds-stated-gain](scan-view-faint-shift-exceeds-stated-gain.md) | A faint shift of a common scan class gains more than was stated |
| [compaction-repeated-under-an-earlier-leader](compaction-repeated-under-an-earlier-leader.md) | An archive downloaded snapshots without end from a leader of 0.5.0 |
| [new-leader-discarded-a-returned-archive](new-leader-discarded-a-returned-archive.md) | A new leader of a restore replaced the newer archive of a returned node |
| [repeated-restore-invented-decisions](repeated-restore-invented-decisions.md) | A repeated restore made decisions that no operator had asked for |
| [replaced-founder-key-admitted-revoked-operators](replaced-founder-key-admitted-revoked-operators.md) | A founder with a replaced key left a restore to revoked operators |
| [restore-report-lost-in-a-restart](restore-report-lost-in-a-restart.md) | After a restart, `resume` did not report what a restore had discarded |
| [unresumed-restore-fills-disks](unresumed-restore-fills-disks.md) | Re-encoding fills the disks until a restore is resumed |
| [replacement-stalls-on-full-cluster](replacement-stalls-on-full-cluster.md) | Replacing a node of a full cluster stalls while every node runs |
| [repeated-restore-drops-suspension](repeated-restore-drops-suspension.md) | A repeated restore dropped an acknowledged suspension |
| [restarted-majority-waits-for-a-dead-host](restarted-majority-waits-for-a-dead-host.md) | A restarted majority waits for a dead host |
| [repeated-restore-drops-suspension](repeated-restore-drops-suspension.md) | A repeated restore drops an acknowledged suspension |
| [foreign-storage-certificate-follows-rotation](foreign-storage-certificate-follows-rotation.md) | A stolen authority's key for a storage node follows a rotation |
| [full-mirror-discards-fit](full-mirror-discards-fit.md) | A mirror that fills or turns read-only during a fit lost the fit and its epsilon |
| [restore-stops-site-without-mirror](restore-stops-site-without-mirror.md) | After a restore of the exchange, a site without its mirror could not publish |
| [deleted-header-revives-generator](deleted-header-revives-generator.md) | Deleting a `.header` made a replaced generator publish again |
| [added-coordinator-cannot-restore-from-archive](added-coordinator-cannot-restore-from-archive.md) | An added coordinator with an empty disk finds no archive |
| [old-renewal-blocks-rotation](old-renewal-blocks-rotation.md) | An unredeemed renewal from 0.5.0 locks its member out during the upgrade |
| [old-checkpoint-hides-recalls](old-checkpoint-hides-recalls.md) | An audit checkpoint of 0.5.0 hides recalls from a generator's row |
| [site-status-fails-with-two-silent-coordinators](site-status-fails-with-two-silent-coordinators.md) | `site status` sometimes fails while two coordinators are silent |
| [future-dated-certificates](future-dated-certificates.md) | A leader with a fast clock locks members out |
| [wrong-clock-node-refuses-members](wrong-clock-node-refuses-members.md) | One node with a wrong clock fails publishes and pulls |
| [stale-node-refuses-new-key](stale-node-refuses-new-key.md) | A partitioned node refuses a site's new signing key |
| [invitation-lists-removed-coordinators](invitation-lists-removed-coordinators.md) | An invitation lists only removed coordinators |
| [overlapping-exports-report-a-restore](overlapping-exports-report-a-restore.md) | An overtaken audit export reports a restore |
| [interrupted-new-key-join](interrupted-new-key-join.md) | An interrupted join with a new key cannot be repeated |
| [pull-fails-on-a-slow-link](pull-fails-on-a-slow-link.md) | A pull over a slow link fails without a file |
| [cache-discards-slow-downloads](cache-discards-slow-downloads.md) | A cache discards downloads that take over a minute |
| [short-command-skips-renewal](short-command-skips-renewal.md) | A short `pool` command does not renew its certificate |
| [stale-node-hides-table](stale-node-hides-table.md) | A stale storage node hides a table of a pinned version |
| [truncated-listing-behind-http-1-0-proxy](truncated-listing-behind-http-1-0-proxy.md) | Behind an HTTP/1.0 proxy, a truncated Delta Sharing listing can look complete |
| [fhir-shared-display-hides-split](fhir-shared-display-hides-split.md) | One `display` for three facilities hides split FHIR patients |
| [relative-profile-ignores-stop-egress](relative-profile-ignores-stop-egress.md) | A Go client with a relative profile path ignores `stop-egress` after `os.Chdir` |
| [fhir-subscriber-number-fails-families](fhir-subscriber-number-fails-families.md) | Families' subscriber numbers failed a correct bulk export |
| [shared-profile-permissions](shared-profile-permissions.md) | One user's files locked other users out of a site's profile |
| [fhir-identifiers-multiply-memory](fhir-identifiers-multiply-memory.md) | Identifiers in a FHIR bulk export multiply the memory of reading it |
| [over-cap-header-stops-schedule](over-cap-header-stops-schedule.md) | A lost header of a generator over the cap stops the schedule, and `site status` exits with 0 |
| [repeated-restore-readmits-suspended-members](repeated-restore-readmits-suspended-members.md) | A repeated restore readmitted suspended members until `resume` |
| [past-clock-expires-certificates](past-clock-expires-certificates.md) | Clocks in the past leave storage nodes with expired certificates |
| [past-clock-delays-coordinators](past-clock-delays-coordinators.md) | Coordinators stay unreachable for a minute after a clock correction |
| [download-limit-never-recovers](download-limit-never-recovers.md) | The download limit never recovers if each connection is slow |
| [http-1-0-needs-tmpdir](http-1-0-needs-tmpdir.md) | Behind an HTTP/1.0 proxy, Delta Sharing needs a writable TMPDIR |
| [repeated-restore-lowers-directory-revision](repeated-restore-lowers-directory-revision.md) | A repeated restore can lower the directory's revision |
| [earlier-release-renews-in-a-loop](earlier-release-renews-in-a-loop.md) | A member of 0.5.0 with a fast clock renews its certificate in a loop |
| [root-status-locks-budget-ledger](root-status-locks-budget-ledger.md) | Root's `site status` makes the budget ledger unreadable to the site's user |
| [root-command-locks-profile](root-command-locks-profile.md) | After a change of coordinators, root's command keeps `site run` from starting |
| [fhir-bundles-multiply-memory](fhir-bundles-multiply-memory.md) | FHIR patients with several Bundles take five times the memory of 0.5.0 |
| [http-1-0-listings-fill-memory](http-1-0-listings-fill-memory.md) | Behind an HTTP/1.0 proxy, each concurrent listing takes 60 MiB in the gateway |
| [profile-load-undoes-confirmation](profile-load-undoes-confirmation.md) | Loading a profile could undo another process's saved confirmation |
| [root-creates-budget-files](root-creates-budget-files.md) | A file that root creates for a site is unreadable to the site's user |
| [backup-replaces-a-symbolic-link](backup-replaces-a-symbolic-link.md) | A backup replaces a symbolic link instead of its target |
| [coordinator-removal-not-archived](coordinator-removal-not-archived.md) | A coordinator's removal is acknowledged before any archive has it |
| [declare-lost-removes-a-running-leader](declare-lost-removes-a-running-leader.md) | With one broken link, declare-lost removes the running leader |
| [delta-format-not-refused](delta-format-not-refused.md) | Delta Sharing does not refuse a query for the Delta format |
| [follower-signs-unarchived-version](follower-signs-unarchived-version.md) | A follower signs a version that no archive has |
| [full-disk-leaves-a-retired-certificate](full-disk-leaves-a-retired-certificate.md) | A disk that is full during a rotation keeps the old certificate |
| [gateway-ends-slow-downloads](gateway-ends-slow-downloads.md) | The gateway ends every file download after two minutes |
| [gateway-forgets-versions](gateway-forgets-versions.md) | A gateway can make its profile accept a forked pool |
| [local-refusal-keeps-order-revision](local-refusal-keeps-order-revision.md) | A delayed change of nodes takes effect after a later command that the program refused |
| [old-key-overwrites-certificate](old-key-overwrites-certificate.md) | A dashboard with the operator's replaced key corrupts the operator's profile |
| [open-races-with-rotation](open-races-with-rotation.md) | A reader fails to start while another with its profile follows a retirement |
| [repeated-restore-drops-cap](repeated-restore-drops-cap.md) | A repeated restore drops a cap after a clock correction |
| [restore-on-another-host-lowers-directory-revision](restore-on-another-host-lowers-directory-revision.md) | A restore that is repeated on another host can lower the directory's revision |
| [restore-takes-a-storage-node-for-a-coordinator](restore-takes-a-storage-node-for-a-coordinator.md) | A restore mistakes a storage node for a running coordinator |
| [scan-view-shift-in-every-band](scan-view-shift-in-every-band.md) | A shift that is coupled within each band gains more than was stated |
| [stalled-disk-ignores-retirement](stalled-disk-ignores-retirement.md) | A node with a stalled disk ignores a retirement |
| [tls-proxy-gets-plaintext-urls](tls-proxy-gets-plaintext-urls.md) | Behind a proxy that terminates TLS, Delta Sharing lists plaintext URLs |
| [unsaved-key-history-locks-profile](unsaved-key-history-locks-profile.md) | A full disk during a key rotation locks a reader out of its profile |
| [planted-stream-bug-survived](planted-stream-bug-survived.md) | A planted panel bug was no longer caught |
| [shared-profile-blocks-pinned-reads](shared-profile-blocks-pinned-reads.md) | Another process with its profile makes a gateway's pinned version unreadable |
| [stalled-profile-hangs-readers](stalled-profile-hangs-readers.md) | A stalled disk under a reader's profile hangs its pinned reads |
| [state-lock-timeout-repeats](state-lock-timeout-repeats.md) | One suspended reader delays the others of its profile by several lock timeouts |
| [leader-removal-not-archived](leader-removal-not-archived.md) | A restore undoes the removal of the leader |
| [new-leader-serves-a-cached-unarchived-checkpoint](new-leader-serves-a-cached-unarchived-checkpoint.md) | A new leader serves a cached checkpoint that no archive has |
| [paused-leader-skips-the-archives](paused-leader-skips-the-archives.md) | After its own pause, a leader acknowledges without the archives |
| [tiles-beside-a-linked-directory](tiles-beside-a-linked-directory.md) | A backup's tiles go elsewhere if `--output` has `..` after a linked directory |
| [stall-loses-saved-checkpoint](stall-loses-saved-checkpoint.md) | After a stall of its profile, a gateway's clean exit does not save its newest version |
| [stalled-profile-hangs-save-state](stalled-profile-hangs-save-state.md) | A stalled profile hangs Python's `open_version` and the exit of `pool pull` |
| [stale-client-lowers-checkpoint](stale-client-lowers-checkpoint.md) | A client that missed a rotation lowered its profile's saved version |
| [cluster-up-after-a-kill](cluster-up-after-a-kill.md) | `cluster up` fails right after a kill |
| [cache-keeps-pages-of-an-earlier-pool](cache-keeps-pages-of-an-earlier-pool.md) | A cache serves the log pages of an earlier pool ID |
| [declare-lost-not-archived](declare-lost-not-archived.md) | A restore undoes an acknowledged `declare-lost` |
| [delayed-rotation-after-retire-keys](delayed-rotation-after-retire-keys.md) | A delayed `rotate-keys` takes effect after a later `retire-keys` |
| [delta-sharing-before-resume](delta-sharing-before-resume.md) | Delta Sharing cannot read a pinned version before `resume` |
| [failed-directory-save-not-retried](failed-directory-save-not-retried.md) | A disk that was once full leaves a storage node without its saved directory |
| [invite-replaces-a-symbolic-link](invite-replaces-a-symbolic-link.md) | `invite --output` replaces a symbolic link |
| [repeated-remove-node-fails](repeated-remove-node-fails.md) | The repeat of `remove-node` that a restore asks for fails |
| [resume-pool-key-after-retirement](resume-pool-key-after-retirement.md) | After a new pool ID and a retirement, `resume` uses a wrong pool key |
| [backup-restore-ignores-saved-storage-nodes](backup-restore-ignores-saved-storage-nodes.md) | `restore --backup` did not ask the storage nodes that its profile lists |
| [no-revocation-before-resume](no-revocation-before-resume.md) | Before `resume`, an invitation could be redeemed but not cancelled |
| [skipped-files-never-move](skipped-files-never-move.md) | Files that a migration skipped were not moved after their shards returned |
| [cache-keeps-a-stale-nodes-page](cache-keeps-a-stale-nodes-page.md) | A cache keeps a page from a storage node that missed a new pool ID |
| [cluster-up-during-a-handover](cluster-up-during-a-handover.md) | `cluster up` right after `SIGTERM` leaves the old leader stopped |
| [failed-read-lowers-checkpoint](failed-read-lowers-checkpoint.md) | A gateway that cannot read the state file lowers its profile's saved version |
| [pull-beside-a-linked-directory](pull-beside-a-linked-directory.md) | `pool pull` writes into another directory if `--output` has `..` after a link |
| [refused-recall-keeps-order-revision](refused-recall-keeps-order-revision.md) | A delayed command takes effect after the exchange has refused `recall --generator` |
| [reused-address-blocks-skip](reused-address-blocks-skip.md) | A replacement at a dead node's address blocks the skip of lost files |
| [root-creates-gateway-token](root-creates-gateway-token.md) | After root's `pool urls`, the profile's owner cannot start the gateway |
| [skipped-file-blocks-migration](skipped-file-blocks-migration.md) | A skipped file stops the migration of readable batches |
| [declare-lost-stale-authorization](declare-lost-stale-authorization.md) | `declare-lost` obeys a revoked operator, and refuses a new one |
| [election-before-resume-skips-the-archives](election-before-resume-skips-the-archives.md) | A leader that is elected before `resume` skips the archives |
| [end-of-drain-not-archived](end-of-drain-not-archived.md) | A restore undoes a drain after `remove-node` has said "can be shut down" |
| [invitation-reverts-the-pool-key](invitation-reverts-the-pool-key.md) | An invitation from before a new pool ID reverts `pool_key` |
| [removed-nodes-form-a-restore-quorum](removed-nodes-form-a-restore-quorum.md) | Removed storage nodes can form the quorum of a restore |
| [repeated-restore-admits-only-a-revoked-operator-key](repeated-restore-admits-only-a-revoked-operator-key.md) | A repeated restore can admit only a revoked key of the last operator |
| [repeated-restore-readmits-a-lost-members-key](repeated-restore-readmits-a-lost-members-key.md) | A repeated restore readmits the revoked key of a member that joins again |
| [repeated-restore-suspends-after-a-cancelled-renewal](repeated-restore-suspends-after-a-cancelled-renewal.md) | A repeated restore suspends a member whose unredeemed renewal was cancelled |
| [age-in-months-read-as-years](age-in-months-read-as-years.md) | An age in months was read as years |
| [fhir-encounter-references-unresolved](fhir-encounter-references-unresolved.md) | FHIR encounter references merged or split visits |
| [parquet-padding-logs-row-count](parquet-padding-logs-row-count.md) | `site train` logged the exact row count of a Parquet file |
| [rounded-join-key](rounded-join-key.md) | A rounded join key matched another patient's label |
| [withdrawn-result-used](withdrawn-result-used.md) | A result that a later `W` or `D` record withdrew was used |
| [encounter-of-another-patient](encounter-of-another-patient.md) | An Encounter without a subject reference changes another patient's rows |
| [event-name-read-as-age-unit](event-name-read-as-age-unit.md) | The last word of an event's name is taken for the unit of an age |
| [resolved-encounters-merge-visits](resolved-encounters-merge-visits.md) | Resolved FHIR encounters merge distinct visits |
| [resolved-encounters-split-visits](resolved-encounters-split-visits.md) | Resolved FHIR encounters split a visit that has one URN |
| [rounded-keys-escape-the-input-check](rounded-keys-escape-the-input-check.md) | Patients who lose every row to a rounded key escape the input check |
| [unreadable-withdrawal-removes-result](unreadable-withdrawal-removes-result.md) | A withdrawal with an unreadable value removes the correct result |
| [ward-read-as-age-unit](ward-read-as-age-unit.md) | A ward named `MO` is taken for the unit of an age |
| [withdrawal-removes-a-day](withdrawal-removes-a-day.md) | A blank withdrawal with only a date removes the day's earlier results |
| [declare-lost-during-an-upgrade](declare-lost-during-an-upgrade.md) | During an upgrade, an empty disk blocks a later operator's `declare-lost` |
| [declare-lost-over-a-slow-link](declare-lost-over-a-slow-link.md) | `declare-lost` never succeeds over a slow link between coordinators |
| [input-beside-a-linked-directory](input-beside-a-linked-directory.md) | `site train` reads another directory if `--input` has `..` after a link |
| [input-beside-a-linked-working-directory](input-beside-a-linked-working-directory.md) | In a linked working directory, `--input ../export` is refused and a Delta table is not |
| [remove-node-asks-for-another-restore](remove-node-asks-for-another-restore.md) | `remove-node` asks for another restore |
| [removed-nodes-confirm-old-disks](removed-nodes-confirm-old-disks.md) | Removed storage nodes can confirm the coordinators' old disks |
| [repeated-restore-admits-a-suspended-operators-key](repeated-restore-admits-a-suspended-operators-key.md) | A repeated restore admits only a suspended operator's key for the founder |
| [age-unit-field-read-as-ward](age-unit-field-read-as-ward.md) | `Mos` in the field `age_unit` is taken for a ward |
| [contained-encounter-splits-a-visit](contained-encounter-splits-a-visit.md) | A contained Encounter with the visit's own id is split |
| [join-beside-a-linked-mapping](join-beside-a-linked-mapping.md) | A join reads another directory if the mapping's path has a link |
| [link-target-read-as-pattern](link-target-read-as-pattern.md) | The target of a link in `--input` is read as a pattern |
| [partition-of-a-linked-working-directory](partition-of-a-linked-working-directory.md) | A linked working directory hides its Hive partitions |
| [repeated-remove-node-fails-during-a-restore](repeated-remove-node-fails-during-a-restore.md) | A repeated `remove-node` fails during a restore |
| [repeated-restore-admits-a-revoked-operators-key](repeated-restore-admits-a-revoked-operators-key.md) | A revoked operator key takes the founder's name in a repeated restore |
| [sealed-release-test-raced-a-restart](sealed-release-test-raced-a-restart.md) | A test asked a storage node too soon after a coordinator's restart |
| [second-withdrawal-unreported](second-withdrawal-unreported.md) | An unreadable withdrawal after a blank one is not reported |
| [unrelated-suspension-undoes-a-key-replacement](unrelated-suspension-undoes-a-key-replacement.md) | An unrelated suspension undoes the last operator's key replacement |
| [withdrawal-at-midnight-utc](withdrawal-at-midnight-utc.md) | A blank withdrawal at 08:00+08:00 removes nothing |
| [directories-beside-a-link](directories-beside-a-link.md) | `cluster`, `audit` and the Go client use another directory for `..` after a link |
| [mixed-units-in-one-column](mixed-units-in-one-column.md) | Values in different units entered one column without an issue |
| [binary-ids-normalized-as-text](binary-ids-normalized-as-text.md) | A binary patient ID that is valid UTF-8 is normalized as text |
| [cluster-in-a-linked-working-directory](cluster-in-a-linked-working-directory.md) | `cluster down` in a linked working directory stops another cluster |
| [coordinator-change-is-backdated](coordinator-change-is-backdated.md) | The audit trail backdates a change of the coordinators, and omits its operator |
| [data-directory-of-another-alliance](data-directory-of-another-alliance.md) | One storage node with another alliance's data gets the ledger replaced |
| [declare-lost-skips-discovery](declare-lost-skips-discovery.md) | `declare-lost` does not discover replaced coordinators |
| [generator-noise-with-two-classes](generator-noise-with-two-classes.md) | Privacy noise gets honest generators with two classes rejected |
| [images-beside-a-linked-manifest](images-beside-a-linked-manifest.md) | A manifest behind a link reads its images from another directory |
| [leadership-alternates](leadership-alternates.md) | Two coordinators that no storage node reaches pass the leadership back and forth |
| [npz-labels-ignore-values](npz-labels-ignore-values.md) | The mapping's `values` is ignored for numeric `.npz` labels |
| [npz-source-falls-back-to-labels](npz-source-falls-back-to-labels.md) | A label's `source` that an `.npz` file lacks falls back to `labels` |
| [padded-int96-page-refused](padded-int96-page-refused.md) | INT96 timestamps from fastparquet are refused as corrupt |
| [parquet-images-exceed-memory-bound](parquet-images-exceed-memory-bound.md) | One patient's images in a Parquet file exceed the memory bound |
| [renewal-keeps-a-forked-checkpoint](renewal-keeps-a-forked-checkpoint.md) | A renewal does not repair a reader with a forked key history |
| [repeated-removal-of-a-coordinator](repeated-removal-of-a-coordinator.md) | The repeat of a coordinator's `remove-node` fails |
| [repeated-remove-node-of-a-coordinator-fails](repeated-remove-node-of-a-coordinator-fails.md) | The repeat of a coordinator's `remove-node` fails |
| [repeated-restore-accepts-an-unauthorized-certificate](repeated-restore-accepts-an-unauthorized-certificate.md) | A repeated restore accepts the certificate of a key replacement that it undid |
| [retirement-locks-out-old-disk](retirement-locks-out-old-disk.md) | `retire-keys` locks out a coordinator whose profile predates the rotation |
| [root-restore-locks-ledger](root-restore-locks-ledger.md) | After root's `restore` on an empty disk, the coordinator cannot start |
| [skipped-file-after-restart](skipped-file-after-restart.md) | A restart during a later migration hid a skipped file |
| [skipped-file-with-stopped-holder](skipped-file-with-stopped-holder.md) | A removed node left with a skipped file's shard while another holder was down |
| [stalled-panel-keeps-passing-scores](stalled-panel-keeps-passing-scores.md) | A stalled panel is handed over without its passing scores |
| [storage-catch-up-over-a-slow-link](storage-catch-up-over-a-slow-link.md) | A storage node never catches up over a slow link |
| [test-codes-ignore-system-and-case](test-codes-ignore-system-and-case.md) | A test code matches another test's in another system or case |
| [unfinished-rotation-keeps-stolen-keys](unfinished-rotation-keeps-stolen-keys.md) | The theft procedure keeps the keys of an unfinished rotation |
| [unreadable-directory-omitted](unreadable-directory-omitted.md) | An unreadable directory of an export is omitted without an issue |
| [xlsx-booleans-ignore-values](xlsx-booleans-ignore-values.md) | A workbook's booleans do not match `TRUE` and `FALSE` in `values` |
| [unidentified-data-stops-the-exchange](unidentified-data-stops-the-exchange.md) | Foreign data that names no alliance still stops the exchange |
| [broken-image-link-refused](broken-image-link-refused.md) | One patient's broken image link refuses the export |
| [camel-case-age-refused](camel-case-age-refused.md) | An age with a unit in its camel-case name is refused |
| [capitalized-units-mixed](capitalized-units-mixed.md) | Capitalized units are mixed without an issue |
| [converted-date-withdraws-a-day](converted-date-withdraws-a-day.md) | A withdrawal with a converted date removes a day's results |
| [converted-midnight-merges-visits](converted-midnight-merges-visits.md) | A local midnight written in UTC merges visits |
| [coordinator-recovery-over-a-slow-link](coordinator-recovery-over-a-slow-link.md) | A coordinator never recovers over a slow link |
| [corrected-start-splits-later-visit](corrected-start-splits-later-visit.md) | A corrected start splits any visit but the first |
| [declare-lost-asks-one-storage-node](declare-lost-asks-one-storage-node.md) | `declare-lost` asks only one storage node for the coordinators |
| [empty-pool-log-admits-a-foreign-archive](empty-pool-log-admits-a-foreign-archive.md) | A restore adopts a foreign archive if either pool log is empty |
| [join-before-resume-readmits-an-undone-join](join-before-resume-readmits-an-undone-join.md) | A join before `resume` makes the certificate of an undone join valid |
| [large-directory-over-a-slow-link](large-directory-over-a-slow-link.md) | A large directory never arrives over a slow link |
| [late-membership-leaves-a-restore-serving](late-membership-leaves-a-restore-serving.md) | A restore keeps serving after it learns of a newer storage membership |
| [npz-booleans-merge-classes](npz-booleans-merge-classes.md) | One mapped boolean merges both `.npz` classes |
| [npz-identity-values-shift-labels](npz-identity-values-shift-labels.md) | Mapping each class to itself shifts `.npz` labels |
| [npz-refused-by-one-joined-file](npz-refused-by-one-joined-file.md) | One patient's joined file refuses an `.npz` export |
| [npz-source-case-refused](npz-source-case-refused.md) | `source: Label` refuses an `.npz` file |
| [pattern-reads-hidden-directories](pattern-reads-hidden-directories.md) | A pattern reads hidden and temporary directories |
| [postgresql-booleans-ignore-values](postgresql-booleans-ignore-values.md) | PostgreSQL's booleans ignore the mapping's `values` |
| [refused-restore-changes-file-owners](refused-restore-changes-file-owners.md) | A refused restore gives root's unrelated files to another user |
| [renewal-keeps-a-forked-checkpoint-of-release-5](renewal-keeps-a-forked-checkpoint-of-release-5.md) | A renewal does not repair a forked reader whose state 0.5.0 saved |
| [repeated-restore-keeps-an-unauthorized-renewal](repeated-restore-keeps-an-unauthorized-renewal.md) | A repeated restore keeps an auditor's certificate from an unauthorized renewal |
| [repeated-restore-locks-out-a-rekeyed-operator](repeated-restore-locks-out-a-rekeyed-operator.md) | A repeated restore locks out a last operator whose key was replaced before |
| [repeated-restore-repeats-an-unauthorized-cap](repeated-restore-repeats-an-unauthorized-cap.md) | A repeated restore raises a cap for a suspended operator |
| [root-restore-replaces-the-data-group](root-restore-replaces-the-data-group.md) | Root's restore replaces the group of an existing data directory |
| [silent-coordinators-hide-unlisted-nodes](silent-coordinators-hide-unlisted-nodes.md) | Silent coordinator hosts hide running storage nodes from a restore |
| [unreadable-part-omitted](unreadable-part-omitted.md) | Three kinds of unreadable parts are still omitted |
| [upgraded-migration-reports-missing-shards](upgraded-migration-reports-missing-shards.md) | After an upgrade during a migration, intact files count as missing shards |
| [visit-at-midnight-utc-splits](visit-at-midnight-utc-splits.md) | A visit that starts at 08:00+08:00 is split |
| [visit-number-merges-encounters](visit-number-merges-encounters.md) | Encounters with different identifiers merge |
| [withdrawn-outlier-supplies-label](withdrawn-outlier-supplies-label.md) | A withdrawn value outside the range supplies the label |
| [withdrawn-unit-fails-check](withdrawn-unit-fails-check.md) | A withdrawn result's unit fails the check |
| [broken-study-link-refused](broken-study-link-refused.md) | One patient's broken study link refuses the export |
| [camel-case-event-name-hides-age-unit](camel-case-event-name-hides-age-unit.md) | An event in a camel-case age name disables the refusal of months |
| [corrected-unit-fails-check](corrected-unit-fails-check.md) | A corrected result's old unit fails the check |
| [image-named-like-part-refused](image-named-like-part-refused.md) | One unreadable image with a Hive part's name refuses the export |
| [missing-letter-hides-booleans](missing-letter-hides-booleans.md) | A missing token `T` erases PostgreSQL's `t` |
| [npz-refused-by-redundant-join](npz-refused-by-redundant-join.md) | A redundant join refuses an `.npz` file |
| [npz-stored-grades-shift](npz-stored-grades-shift.md) | Stored grades shift by a class despite `values` |
| [repeated-restore-locks-out-a-join-of-release-5](repeated-restore-locks-out-a-join-of-release-5.md) | A repeated restore locks out a last operator that joined with 0.5.0 |
| [restart-ends-removal-wait](restart-ends-removal-wait.md) | A restart of the leaving node ended a removal's wait for a skipped file |
| [unmounted-year-omitted](unmounted-year-omitted.md) | A year of broken partition links is omitted |
| [unreadable-spark-part-omitted](unreadable-spark-part-omitted.md) | An unreadable part of Spark or Impala is omitted |
| [delayed-declare-lost](delayed-declare-lost.md) | A refused `declare-lost` takes effect later |
| [delayed-resume-skips-the-checkpoint](delayed-resume-skips-the-checkpoint.md) | A delayed copy of a refused `resume` disables `--checkpoint` |
| [duplicate-chunks-over-a-slow-link](duplicate-chunks-over-a-slow-link.md) | Duplicate chunks interrupt a copy over a slow link |
| [lagging-follower-over-a-slow-link](lagging-follower-over-a-slow-link.md) | A lagging follower behind a slow link leaves no leader for minutes |
| [remove-node-releases-the-only-archive](remove-node-releases-the-only-archive.md) | `remove-node` succeeds while the removed node has the only archive |
| [root-restore-locks-a-group-volume](root-restore-locks-a-group-volume.md) | Root's restore onto a group-writable volume locks the coordinator out |
| [empty-catalog-copies-a-foreign-pool-log](empty-catalog-copies-a-foreign-pool-log.md) | An empty catalog copies a foreign pool log |
| [npz-misspelled-source-beside-id-join](npz-misspelled-source-beside-id-join.md) | A misspelled `source` beside an ID join falls back to `labels` |
| [join-before-resume-readmits-a-lost-join](join-before-resume-readmits-a-lost-join.md) | A join before `resume` readmits the key of a lost join |
| [member-directory-over-a-slow-link](member-directory-over-a-slow-link.md) | A site or operator gets no large directory over a slow link |
| [parallel-directory-copies-delay-a-suspension](parallel-directory-copies-delay-a-suspension.md) | Parallel copies of the directory delay a suspension |
| [removal-during-key-delivery-keeps-stolen-keys](removal-during-key-delivery-keeps-stolen-keys.md) | A coordinator that is removed during `rotate-keys` keeps the new keys |
| [repeated-restore-refuses-an-earlier-valid-key](repeated-restore-refuses-an-earlier-valid-key.md) | A repeated restore refuses a key that was valid before its renewal |
| [broken-patient-partition-link-refused](broken-patient-partition-link-refused.md) | One patient's broken link `patient_id=7` refuses the export |
| [concurrent-skip-ends-removal-wait](concurrent-skip-ends-removal-wait.md) | A skip beside the last replacements ends a removal without the wait |
| [corrected-clock-rejects-honest-archives](corrected-clock-rejects-honest-archives.md) | After a clock correction, a restore rejects every honest archive |
| [damaged-hive-part-omitted](damaged-hive-part-omitted.md) | A Hive part with a read error or a zeroed header is omitted |
| [late-report-counts-a-lost-archive](late-report-counts-a-lost-archive.md) | A late report of a membership counts a node that lost its archive |
| [npz-grade-zero-shifts-labels](npz-grade-zero-shifts-labels.md) | A mapping for the grade 0 shifts stored grades |
| [numbered-visit-age-refused](numbered-visit-age-refused.md) | A visit number in an age's name refuses the export |
| [replacement-without-unit-hides-mixed-units](replacement-without-unit-hides-mixed-units.md) | A final result without a unit hides mixed units |
| [sealed-backup-rejects-honest-archives](sealed-backup-rejects-honest-archives.md) | A sealed backup from before a waiver rejects every honest archive |
| [stalled-archive-blocks-resume](stalled-archive-blocks-resume.md) | A stalled read of one archive blocks `resume` |
| [unreadable-backup-fails-check](unreadable-backup-fails-check.md) | An unreadable backup fails `site check` |
| [unreadable-underscore-directory-omitted](unreadable-underscore-directory-omitted.md) | A pattern omits an unreadable directory `_2023` |
| [unreadable-year-spends-budget](unreadable-year-spends-budget.md) | An unreadable subdirectory no longer stops `site train` |
| [resume-revokes-a-replaced-key-again](resume-revokes-a-replaced-key-again.md) | `resume` revokes the key that `invite --new-key` admitted during the restore |
| [used-invitation-redeemed-before-resume](used-invitation-redeemed-before-resume.md) | A used invitation admits another key before `resume` |
| [root-restore-cannot-find-the-service-user](root-restore-cannot-find-the-service-user.md) | Root's restore locks out a coordinator whose user owns neither its profile nor its volume |
| [joined-manifests-share-first-directory](joined-manifests-share-first-directory.md) | Joined manifests give every patient the first directory's scan |
| [joined-parts-share-first-notation](joined-parts-share-first-notation.md) | A join reads every file's numbers as those of its first file |
| [model-deadline-not-unavailable](model-deadline-not-unavailable.md) | A deadline during a model's download is not `ErrUnavailable` |
| [train-logs-array-and-sheet-names](train-logs-array-and-sheet-names.md) | `site train` logs array and sheet names that are patient IDs |
| [idle-profile-of-release-5-finds-no-coordinator](idle-profile-of-release-5-finds-no-coordinator.md) | An idle profile of 0.5.0 does not find replaced coordinators |
| [repeated-restore-reopens-a-renewal](repeated-restore-reopens-a-renewal.md) | A repeated restore reopens a redeemed renewal invitation |
| [release-archive-writer-failed](release-archive-writer-failed.md) | The archive of a release could not be written |
| [skipped-file-with-joined-patient-id](skipped-file-with-joined-patient-id.md) | A skipped file fails the read if a join supplies its patient IDs |
| [patient-file-refuses-table](patient-file-refuses-table.md) | One patient's unreadable image or document refuses a table |
| [encounter-path-keys-collapse](encounter-path-keys-collapse.md) | Join keys such as `P17/encounter/1` give every patient the first patient's scan |
| [joined-file-is-not-filled-down](joined-file-is-not-filled-down.md) | Merged patient IDs in a joined manifest give every patient the first patient's second scan |
| [missing-image-path-is-loaded](missing-image-path-is-loaded.md) | An image path that `missing` lists is loaded |
| [shared-image-path-is-not-reported](shared-image-path-is-not-reported.md) | `site check` does not report an image file that many patients name |
| [black-image-refuses-table](black-image-refuses-table.md) | One patient's intact image with a black border refuses a table |
| [certain-refusal-has-zero-chance](certain-refusal-has-zero-chance.md) | `site check` gives a certain refusal a chance of 0% |
| [forced-retirement-locks-out-storage](forced-retirement-locks-out-storage.md) | `retire-keys --force` stops the exchange if the leader cannot connect to the storage nodes |
| [full-disk-has-no-checkpoint-after-rotation](full-disk-has-no-checkpoint-after-rotation.md) | A full storage node opens no pinned version after a key rotation |
| [orc-partition-omitted](orc-partition-omitted.md) | A Hive table's ORC partition is omitted without an issue |
| [part-with-document-extension-omitted](part-with-document-extension-omitted.md) | A table trains without an unreadable part that has a document's extension |
| [refused-link-stops-migration](refused-link-stops-migration.md) | One refused link stops a migration, and `remove-node` advises recalling intact batches |
| [removal-leaves-no-writable-majority](removal-leaves-no-writable-majority.md) | `remove-node` stops publishing while two storage nodes are partitioned or full |
| [unmounted-subpartition-omitted](unmounted-subpartition-omitted.md) | Scans train without a partition whose subpartitions are unmounted |
| [waived-archives-lose-suspensions](waived-archives-lose-suspensions.md) | A resume without the archives loses suspensions |
| [resume-report-lost-with-the-leader](resume-report-lost-with-the-leader.md) | After a leader change, `resume` omits a member that it revoked |
| [resume-revokes-its-caller](resume-revokes-its-caller.md) | `resume` revokes the operator that runs it |
| [blank-joined-ids-escape-the-input-check](blank-joined-ids-escape-the-input-check.md) | A joined file with blank patient IDs trains a generator without positive labels |
| [patient-link-in-a-partition-refused](patient-link-in-a-partition-refused.md) | One patient's broken link refuses scans again, and the error has the patient ID |
| [shared-image-refusal-has-zero-chance](shared-image-refusal-has-zero-chance.md) | `site check` gives a likely refusal of shared images a chance of 0% |
| [unidentified-joined-rows-pass-site-check](unidentified-joined-rows-pass-site-check.md) | `fill_down` or `missing` lets joined rows without a patient ID pass `site check` |
| [zeroed-only-part-omitted](zeroed-only-part-omitted.md) | A zeroed part that is alone in its directory is omitted without an issue |
| [older-checkpoint-replaces-unsaved-one](older-checkpoint-replaces-unsaved-one.md) | A full storage node replaces its unsaved checkpoint with an older one |
| [recall-advised-for-answering-holder](recall-advised-for-answering-holder.md) | `remove-node` advises recalls although the leaving holder answers the operator |
| [removal-relies-on-unreachable-writers](removal-relies-on-unreachable-writers.md) | `remove-node` relies on the write quorum of nodes that no site reaches |
| [filled-rows-with-date-keys-misjudged](filled-rows-with-date-keys-misjudged.md) | `site check` misjudges filled rows whose join key is a date |
| [mask-with-a-part-name-refuses-table](mask-with-a-part-name-refuses-table.md) | One patient's image with the name of a part refuses a table |
| [minor-input-misclassifications](minor-input-misclassifications.md) | Five rare inputs are misclassified |
| [nested-partition-omitted](nested-partition-omitted.md) | An unusable partition with two levels of keys is omitted without an issue |
| [earlier-recalls-release-a-partitioned-holder](earlier-recalls-release-a-partitioned-holder.md) | Earlier recalls let a running holder leave with the only shards |
| [stale-recall-advice-after-link-repair](stale-recall-advice-after-link-repair.md) | Recalls are advised after the link to the leaving holder is repaired |
| [backup-test-searches-compressed-bytes](backup-test-searches-compressed-bytes.md) | A test searches a compressed backup for keys |
| [latin1-directory-name](latin1-directory-name.md) | A readable directory whose name is not UTF-8 counts as unreadable |
| [mask-beside-parts](mask-beside-parts.md) | One patient's mask without an extension still refuses a table |
| [recursive-pattern-omits-files](recursive-pattern-omits-files.md) | A pattern with `**` omits files without an issue |
| [undetected-lakehouse-table](undetected-lakehouse-table.md) | A Delta table with an unreadable log or linked parts is read with its deleted rows |
| [unsearchable-parent](unsearchable-parent.md) | `site train` omits directories whose parent lacks search permission |
| [zeroed-numeric-part-omitted](zeroed-numeric-part-omitted.md) | A zeroed part with a numeric name is omitted without an issue |
| [coordinator-added-during-rotation](coordinator-added-during-rotation.md) | A coordinator that is added during `rotate-keys` lacks the new keys |
| [full-nodes-list-no-lost-batch](full-nodes-list-no-lost-batch.md) | Full storage nodes stop listing lost batches |
| [local-clusters-share-a-port](local-clusters-share-a-port.md) | Two local clusters choose the same port |
| [outdated-node-revokes-the-last-operator](outdated-node-revokes-the-last-operator.md) | After a second restore, an outdated storage node makes `resume` revoke the last operator |
| [overlapping-recall-releases-a-partitioned-holder](overlapping-recall-releases-a-partitioned-holder.md) | A recall of a whole site lets a running holder leave with the only shards |
| [removal-relies-on-a-corrupt-shard](removal-relies-on-a-corrupt-shard.md) | `remove-node` releases the intact copies of a shard that is corrupt on the last node |
| [lost-revocation-locks-out-every-operator](lost-revocation-locks-out-every-operator.md) | A lost revocation of the only restored operator locks everyone out |
| [false-table-log](false-table-log.md) | One file with the name of a table's log refuses a plain export |
| [patient-series-refuses-scans](patient-series-refuses-scans.md) | One patient's unsearchable directory refuses a scan fit |
| [readded-node-loses-its-archive](readded-node-loses-its-archive.md) | A restore of 0.5.0 overwrites the archive of a node that is added again |
| [remove-node-succeeds-before-resume](remove-node-succeeds-before-resume.md) | `remove-node` succeeds for a running node before `resume` |
| [replay-forgets-a-later-node](replay-forgets-a-later-node.md) | A replay discards the record of a later storage node |
| [table-behind-links](table-behind-links.md) | A Delta table's linked partition is read through a second link or as the working directory |
| [underscore-names-omitted](underscore-names-omitted.md) | Parts whose names start with an underscore are omitted without an issue |
| [unsearchable-ancestor](unsearchable-ancestor.md) | A readable directory is refused if an ancestor of the working directory is unsearchable |
| [metadata-listed-for-each-part](metadata-listed-for-each-part.md) | A large `metadata` directory is listed again for each part |
| [corrupt-calibration-blocks-a-removal](corrupt-calibration-blocks-a-removal.md) | A corrupt calibration batch blocks the removal of a dead node |
| [stopped-node-repeats-an-earlier-report](stopped-node-repeats-an-earlier-report.md) | A storage node that missed a readmission makes `resume` undo it |
| [patient-directory-hides-partition](patient-directory-hides-partition.md) | One patient's directory hides a partition whose key starts with an underscore |
| [table-below-unsearchable-ancestor](table-below-unsearchable-ancestor.md) | A lakehouse table is read if an ancestor of the working directory is unsearchable |
| [hidden-padded-directory-is-read](hidden-padded-directory-is-read.md) | A hidden directory whose name ends with Base64 padding is read |
| [patient-name-hides-part](patient-name-hides-part.md) | One patient's name still hides data whose partition key starts with an underscore |
| [partition-value-resembles-padding](partition-value-resembles-padding.md) | A partition whose value is empty or starts with a dot is taken for a padded pseudonym |
