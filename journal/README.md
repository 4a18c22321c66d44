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
| [renyi-accounting](renyi-accounting.md) | Ninety fits within one cap, and what the input check costs at the cap's order | |
| [two-budget-ledgers](two-budget-ledgers.md) | Reconciling the site's charges with the exchange's | |
| [site-charge-races](site-charge-races.md) | Two copies of a site, corrupt receipts, and the schedule's generator | |
| [privacy-review-chain](privacy-review-chain.md) | Independent privacy review of the chain generator | |

## Input

| Entry | Subject | Superseded |
|---|---|---|
| [record-isolation](record-isolation.md) | Parsing so that one record affects one patient | |
| [input-gate](input-gate.md) | Refusing misread input without a privacy leak | In part, by [declared-input](declared-input.md) and [renyi-accounting](renyi-accounting.md) |
| [schema-grid](schema-grid.md) | The 255 levels of a numeric column | |
| [declared-input](declared-input.md) | Declared input and one verdict | |
| [input-boundary-review](input-boundary-review.md) | Review of the input boundary | |
| [second-stays](second-stays.md) | Finding a second stay | |

## Generators

| Entry | Subject | Superseded |
|---|---|---|
| [table-generator](table-generator.md) | The network of noisy marginals | By [chain-generator](chain-generator.md) |
| [label-steps](label-steps.md) | Steps of the label in a number's tail, as in a survival table | |
| [site-label-model](site-label-model.md) | A private logistic model for the label | |
| [dense-correlations](dense-correlations.md) | A transport that restores weak correlations | By [chain-generator](chain-generator.md) |
| [table-sampling](table-sampling.md) | The speed of sampling a table | By [chain-sampler](chain-sampler.md) |
| [scan-generator](scan-generator.md) | Deformable templates | |
| [scan-kernels](scan-kernels.md) | Vector kernels for scans | |
| [compact-scans](compact-scans.md) | An image in 112 bytes | |
| [dashboard-trial](dashboard-trial.md) | The dashboard in outages, and the reports | |
| [quality-verdict](quality-verdict.md) | The baseline of `pool evaluate`, and the quality report's warnings | |
| [chain-generator](chain-generator.md) | The chain as the private generator | Its optimizer, by [chain-indirect-inference](chain-indirect-inference.md) |
| [chain-indirect-inference](chain-indirect-inference.md) | Unbiased rare pairs, and sharp rules | |
| [chain-sampler](chain-sampler.md) | Sampling a chain, and rendering its view | Its first design, by [its second](chain-sampler.md#bytes-and-16-bit-lanes) |
| [fixed-point-scans](fixed-point-scans.md) | Drawing scans in bytes and 16-bit integers | |
| [derived-columns](derived-columns.md) | Lags, changes and window aggregates that every site computes alike | |
| [courses](courses.md) | Patient courses and survival tables: generator, view and screening | |
| [texture-descriptors](texture-descriptors.md) | Textures and color as descriptors in a table | |
| [batch-kernels](batch-kernels.md) | The CPU time of sampling, inspecting and rendering a batch, and its limits | Its sampling and rendering, by [chain-sampler](chain-sampler.md#bytes-and-16-bit-lanes) and [fixed-point-scans](fixed-point-scans.md); its inspection, by [inspection-avx2](inspection-avx2.md) |
| [inspection-avx2](inspection-avx2.md) | Inspecting labs and scans with AVX2, and its limits | |
| [scan-small-sites](scan-small-sites.md) | Scan generators of small sites | |
| [bounded-commands](bounded-commands.md) | Commands whose work does not grow with sites or history | |
| [coordinator-memory](coordinator-memory.md) | A coordinator's memory | |
| [directory-herds](directory-herds.md) | Who gets which part of the directory | |
| [failure-at-scale](failure-at-scale.md) | A failure at the peak, with 1,600 sites | |
| [ledger-background-work](ledger-background-work.md) | The leader's background work at 150,000 releases a minute | |
| [vote-replication](vote-replication.md) | A refit costs what changed | |
| [late-uploads](late-uploads.md) | Late uploads take only the spare capacity | |
| [batch-cpu](batch-cpu.md) | The CPU time of a lab batch in 0.8.0 | |
| [catalog-recovery](catalog-recovery.md) | Recovering a new pool from the catalogs | |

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
| [table-screen-exemptions](table-screen-exemptions.md) | Rare values that decide the label | |
| [table-screen-chain](table-screen-chain.md) | Recalibrating the table checks for the chain; every poison against 0.6.0 | |
| [screen-cpu](screen-cpu.md) | The screen's CPU time for a publish, and a scan's wall time | |
| [attack-harness](attack-harness.md) | One harness for tables and scans; every poison against 0.3.0 | |
| [scan-screen](scan-screen.md) | Likelihood ratios instead of tails | |
| [scan-screen-triggers](scan-screen-triggers.md) | Unrelated rows that share a residual | |
| [scan-screen-textures](scan-screen-textures.md) | Classes that differ by texture | |
| [scan-screen-windows](scan-screen-windows.md) | How a publisher can evade inspection windows | |
| [calibration-faulty-validator](calibration-faulty-validator.md) | A calibration that withstands the colluders and one faulty validator | |
| [table-screen-flips](table-screen-flips.md) | Catching flipped labels where the outcome is common | |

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
| [view-drift](view-drift.md) | Discounting outdated generators | |
| [table-view-votes](table-view-votes.md) | The label model from cached votes | |
| [table-view-network-scores](table-view-network-scores.md) | The network from pairs and scores | By [chain-view](chain-view.md) |
| [scan-consensus-labeler](scan-consensus-labeler.md) | Voters distilled into one network | By [scan-voted-view](scan-voted-view.md) |
| [scan-consensus-rare-classes](scan-consensus-rare-classes.md) | Voters abstain on classes that they lack | By [scan-voted-view](scan-voted-view.md) |
| [scan-consensus-triggers](scan-consensus-triggers.md) | Adversarial training against optimized triggers | By [scan-voted-view](scan-voted-view.md) |
| [scan-consensus-images](scan-consensus-images.md) | Images drawn from a filtered mixture | By [scan-voted-view](scan-voted-view.md) |
| [scan-consensus-contrast](scan-consensus-contrast.md) | Smoothing and warp in proportion to the data | By [scan-voted-view](scan-voted-view.md) |
| [scan-consensus-exclusion](scan-consensus-exclusion.md) | Excluding publishers that deviate | By [scan-voted-view](scan-voted-view.md) |
| [scan-consensus-harm](scan-consensus-harm.md) | The harm of each poison through the scan view | |
| [scan-fit-speed](scan-fit-speed.md) | The wall time of a scan fit | |
| [vote-speed](vote-speed.md) | The first fit of a large pool | |
| [vote-convergence](vote-convergence.md) | Votes that reach their optimum on rare categories | |
| [consensus-refits](consensus-refits.md) | When a model is refitted | Its first sections, by [its last](consensus-refits.md#incremental-refits) |
| [view-conditions](view-conditions.md) | When a version has a consensus view | |
| [table-members](table-members.md) | A table's own members and colluder count, and their safe default | |
| [fit-isolation](fit-isolation.md) | Fits in a child process | |
| [chain-view](chain-view.md) | The view as a voted chain | |
| [alter-table](alter-table.md) | Schema revisions: who screens a new column, and how older publishers abstain | |
| [constraints](constraints.md) | Enforcing constraints | |
| [hedged-fits](hedged-fits.md) | Hedging a fit, and readiness | |
| [chain-evaluation](chain-evaluation.md) | The tabular view on held-out seeds, and on live sites | Its figures, by [table-final-evaluation](table-final-evaluation.md) |
| [table-final-evaluation](table-final-evaluation.md) | The tabular view and screen of 0.7.0, paired with 0.6.0; seeds that all sites shared | |
| [chain-view-strata](chain-view-strata.md) | Associations between hospitals, and two limits of any view | |
| [scan-voted-view](scan-voted-view.md) | The scan view as a vote | Its probes, by [scan-view-robust-voters](scan-view-robust-voters.md) |
| [scan-view-robust-voters](scan-view-robust-voters.md) | Robust voters and labeled noise against optimized triggers | |
| [scan-view-gated-poison](scan-view-gated-poison.md) | An independent evaluation of the robust voters, and a trimmed vote that lost | |
| [scan-view-final-evaluation](scan-view-final-evaluation.md) | Every target of the scan view at 0.7.0, and what a reader can do | |
| [scan-view-adaptive-evaluation](scan-view-adaptive-evaluation.md) | An adaptive evaluation of the voted scan view | |
| [scan-view-noise-bias](scan-view-noise-bias.md) | The scan view: noise that favors one class | |

## Ledger and replication

| Entry | Subject | Superseded |
|---|---|---|
| [control-protocol](control-protocol.md) | CBOR over HTTP/1.1; refused versus unknown | The connections, by [streams](streams.md) |
| [streams](streams.md) | Multiplexed calls, lanes, bounds on connections, and the runtime's monitor thread | |
| [idle-cost](idle-cost.md) | Aligned ticks, quiet streams and resting heartbeats | |
| [audit-trail](audit-trail.md) | The trail as the ledger's storage | |
| [incremental-audit](incremental-audit.md) | Exports in parts, and a checkpoint with bounded memory | |
| [coordinator-recovery](coordinator-recovery.md) | A replica whose disk may be old | Its poll of all peers, by [epoch-change](epoch-change.md) |
| [leader-failover](leader-failover.md) | Failover in under a second | |
| [regions](regions.md) | Zones, near nodes by TLS handshakes, and the silent loss of a zone | |
| [sni-router](sni-router.md) | All nodes behind one port, without ending TLS | |
| [cluster-version](cluster-version.md) | Replicas of different releases; state hashes | |
| [restoring-the-ledger](restoring-the-ledger.md) | A restore from the storage nodes' catalogs | By [ledger-archive](ledger-archive.md) |
| [ledger-archive](ledger-archive.md) | A restore that undoes nothing | Its waiver and restore, by [epoch-change](epoch-change.md) |
| [pool-backup](pool-backup.md) | Backing up every file in packs, and restoring shards without ledger commands | |
| [sealed-history](sealed-history.md) | Moving old records to tiles, and how commands still read them | |
| [key-revocation](key-revocation.md) | Revoking a stolen key | |
| [key-rotation](key-rotation.md) | Rotating the authority and the pool key | |
| [member-limits](member-limits.md) | What one member can cost the coordinators | |
| [epoch-change](epoch-change.md) | Recovery by epoch change | |
| [node-identity](node-identity.md) | A connection verifies which node it reached | |
| [offline-restore](offline-restore.md) | A restore without an open phase | |
| [slow-nodes](slow-nodes.md) | Slow is a failure too | |
| [epoch-backoff](epoch-backoff.md) | One backoff for the epoch change | |
| [evidence-outranks-order](evidence-outranks-order.md) | Evidence outranks the order of logs | |

## Storage

| Entry | Subject | Superseded |
|---|---|---|
| [storage-redundancy](storage-redundancy.md) | Erasure coding, repair and garbage collection | Its membership changes, by [storage-growth](storage-growth.md) |
| [wide-code](wide-code.md) | Three data shards of five, at high write rates | |
| [packed-stripes](packed-stripes.md) | Concurrent batches in one coded file, and what still grows with the nodes | |
| [storage-growth](storage-growth.md) | Changing the membership without rewriting the pool | Its pace, by [rebuild-speed](rebuild-speed.md) |
| [rebuild-speed](rebuild-speed.md) | A window for repair and migration that follows the delay of probes | |
| [shard-store](shard-store.md) | Packed segments with a disposable index | |
| [lost-shards](lost-shards.md) | Deleted segments, and files that cannot be rebuilt | |
| [shard-compression](shard-compression.md) | Bytes, syncs and calls of a write | Its coder and sync interval, by [storage-cpu](storage-cpu.md) |
| [site-cost](site-cost.md) | The profile of a batch at sites and readers, and the stages of its latency | |
| [storage-cpu](storage-cpu.md) | The profile and roofline of a batch at the storage nodes | |
| [storage-transfers](storage-transfers.md) | The CPU cost of moving bytes | |
| [parquet-writer](parquet-writer.md) | Parquet from dictionary indexes | Its rejection of a compact scan encoding, by [compact-scans](compact-scans.md) |
| [parquet-null-counts](parquet-null-counts.md) | False null counts in files that cannot be rewritten | |
| [publish-without-spool](publish-without-spool.md) | A retry samples the batch again | |
| [lost-files](lost-files.md) | Only the operator gives up a file | |
| [storage-retention](storage-retention.md) | What a storage node keeps, and the space that it holds back | |
| [disk-errors](disk-errors.md) | One rule for disk errors | |
| [disk-contention](disk-contention.md) | Overload on one machine, where the disk sets the ceiling | |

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
| [load-control](load-control.md) | From ten mechanisms to three, and the delay bounds that this lost | Its windows of uploads, by [credits](credits.md) |
| [credits](credits.md) | Load control from a queue-delay target, and failures at load | By [permits](permits.md) |
| [permits](permits.md) | Load control before the body, the round trips of an upload, and slow links | |
| [hedged-transfers](hedged-transfers.md) | No transfer waits for one bad node | |
| [late-nodes](late-nodes.md) | A late node with a backlog gets no shard; what did not help | |
| [thousand-sites](thousand-sites.md) | What limits 1,000 sites | Its results, by [leader-cost](leader-cost.md) |
| [leader-cost](leader-cost.md) | Applying blocks, signatures and calls at the coordinators | Its figures, by [ledger-pipeline](ledger-pipeline.md) |
| [ledger-pipeline](ledger-pipeline.md) | The serial apply, background syncs, reads of the acknowledged state, relays and operator tickets | Its relays, by [follower-relays](follower-relays.md) |
| [leader-stages](leader-stages.md) | A benchmark of the whole pipeline, what bounded it, and long histories | |
| [follower-relays](follower-relays.md) | Commits in one round trip; followers feed archives and catalogs | |
| [thousand-sites-latency](thousand-sites-latency.md) | The queues that remained with 1,000 sites | |
| [time-table](time-table.md) | Where the time of the main job goes, on one machine and on forty | |
| [time-table-one-machine](time-table-one-machine.md) | Where the delay and the CPU time go at the ceiling of one machine, with permits and stripes | |
| [command-speed](command-speed.md) | The time and memory of each command | Its listings, by [constant-time-views](constant-time-views.md) |
| [member-quotas](member-quotas.md) | Quotas for members | |

## Reading

| Entry | Subject | Superseded |
|---|---|---|
| [constant-time-views](constant-time-views.md) | Opening a view at any history | |
| [python-over-go](python-over-go.md) | Rendering at the reader; Python over the Go client | |
| [loader-order](loader-order.md) | The order of rows in the PyTorch loader | Its permutation, by [python-over-go](python-over-go.md) |
| [reader-gateway](reader-gateway.md) | Serving DuckDB, Polars and browsers | |
| [recalls-in-the-published-view](recalls-in-the-published-view.md) | Leaving recalled batches out without changing old versions | |
| [cohorts](cohorts.md) | Cohorts and their predicates | |
| [dataset-position](dataset-position.md) | A dataset's position: right, or an error | |
| [saved-version](saved-version.md) | Saving a version before it is served | |

## Testing and reviews

| Entry | Subject | Superseded |
|---|---|---|
| [replication-simulation](replication-simulation.md) | Seeded simulation of the replicated ledger | |
| [fault-injection](fault-injection.md) | Faults in unmodified processes, without root | |
| [history-checker](history-checker.md) | Checking promises from what clients sent and received | |
| [fault-runs](fault-runs.md) | The runs of the fault workloads, failures included | |
| [known-issues-review](known-issues-review.md) | A verdict on each of the 118 known issues of 0.6.0, and on the limits of 0.7.0 | |
| [independent-check](independent-check.md) | A second checker, written from the documentation | |
| [library-review](library-review.md) | The code read against its libraries | |
| [release-7-contracts](release-7-contracts.md) | 0.7.0 against its libraries, and against 0.6.0's manual | |
| [release-7-targets](release-7-targets.md) | Every target of 0.7.0: met, missed or not run | |
| [source-tree](source-tree.md) | Package groups, tables for registries, and a line limit | |
| [maintainer-review](maintainer-review.md) | What the defaults do on an ordinary mistake | |
| [new-user-trials](new-user-trials.md) | The four jobs, tried from the documentation | |
| [sanctions-trial](sanctions-trial.md) | Suspension, recall and rate limits, tried as an operator | |
| [kind-interfaces](kind-interfaces.md) | One seam for each kind of table | |
| [transport-layers](transport-layers.md) | The packages of the transport layer | |
| [recovery-record](recovery-record.md) | An independent record of the recovery design | |
| [table-generator-tails](table-generator-tails.md) | Noise in the empty tails of a number | |

## Bugs

Each entry says how a bug showed, its cause, the fix, and its test. One page for each area groups them by root cause:
[a site's budget and egress](bugs/budget/README.md), [files and paths](bugs/files/README.md), [input](bugs/input/README.md), [keys and audits](bugs/keys/README.md), [operations](bugs/operations/README.md), [readers](bugs/readers/README.md), [recovery](bugs/recovery/README.md), [screening](bugs/screening/README.md), [storage](bugs/storage/README.md), [tests](bugs/testing/README.md), [the views' figures](bugs/research/README.md).
