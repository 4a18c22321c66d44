# Bugs by root cause: operations

## A fixed timeout on a slow link

A deadline or a chunk size assumed a fast network or disk.

| Entry | Subject |
|---|---|
| [pull-fails-on-a-slow-link](pull-fails-on-a-slow-link.md) | A pull over a slow link fails without a file |
| [cache-discards-slow-downloads](cache-discards-slow-downloads.md) | A cache discards downloads that take over a minute |
| [download-limit-never-recovers](download-limit-never-recovers.md) | The download limit never recovers if each connection is slow |
| [gateway-ends-slow-downloads](gateway-ends-slow-downloads.md) | The gateway ends every file download after two minutes |
| [slow-link-blocks-repair](slow-link-blocks-repair.md) | A node behind a slow link repaired no shard |
| [slow-node-keeps-uploads](slow-node-keeps-uploads.md) | A slow storage node kept its uploads |
| [reencoding-collapses-on-slow-links](reencoding-collapses-on-slow-links.md) | Re-encoding discarded most of its writes on slow links |
| [slow-node-delays-migration](slow-node-delays-migration.md) | One node with a slow uplink delayed a migration without a bound |
| [storage-catch-up-over-a-slow-link](storage-catch-up-over-a-slow-link.md) | A storage node never catches up over a slow link |
| [directory-size](directory-size.md) | Schemas of over 64 MiB in all disabled the exchange for good |
| [member-directory-over-a-slow-link](member-directory-over-a-slow-link.md) | A site or operator gets no large directory over a slow link |
| [parallel-directory-copies-delay-a-suspension](parallel-directory-copies-delay-a-suspension.md) | Parallel copies of the directory delay a suspension |
| [coordinator-recovery-over-a-slow-link](coordinator-recovery-over-a-slow-link.md) | A coordinator never recovers over a slow link |
| [large-directory-over-a-slow-link](large-directory-over-a-slow-link.md) | A large directory never arrives over a slow link |
| [duplicate-chunks-over-a-slow-link](duplicate-chunks-over-a-slow-link.md) | Duplicate chunks interrupt a copy over a slow link |
| [lagging-follower-over-a-slow-link](lagging-follower-over-a-slow-link.md) | A lagging follower behind a slow link leaves no leader for minutes |
| [parallel-remove-node-times-out](parallel-remove-node-times-out.md) | Concurrent `remove-node` commands for a lost zone all timed out |

## A wrong clock

Certificates and events trusted one machine's time.

| Entry | Subject |
|---|---|
| [future-dated-certificates](future-dated-certificates.md) | A leader with a fast clock locks members out |
| [wrong-clock-node-refuses-members](wrong-clock-node-refuses-members.md) | One node with a wrong clock fails publishes and pulls |
| [past-clock-expires-certificates](past-clock-expires-certificates.md) | Clocks in the past leave storage nodes with expired certificates |
| [past-clock-delays-coordinators](past-clock-delays-coordinators.md) | Coordinators stay unreachable for a minute after a clock correction |
| [coordinator-change-is-backdated](coordinator-change-is-backdated.md) | The audit trail backdates a change of the coordinators, and omits its operator |

## A delayed or repeated command

A copy of a request arrived after later ones, or a repeat had another outcome than the first.

| Entry | Subject |
|---|---|
| [refusal-after-unknown-outcome](refusal-after-unknown-outcome.md) | A publish was reported as refused, although it was registered before or afterwards |
| [removed-site-repeat](removed-site-repeat.md) | A removed site's repeat of an accepted release was refused |
| [local-refusal-keeps-order-revision](local-refusal-keeps-order-revision.md) | A delayed change of nodes takes effect after a later command that the program refused |
| [repeated-remove-node-fails](repeated-remove-node-fails.md) | The repeat of `remove-node` that a restore asks for fails |
| [reinstated-member-refused](reinstated-member-refused.md) | A partitioned node refused a reinstated member as suspended |
| [delayed-rotation-after-retire-keys](delayed-rotation-after-retire-keys.md) | A delayed `rotate-keys` takes effect after a later `retire-keys` |
| [refused-recall-keeps-order-revision](refused-recall-keeps-order-revision.md) | A delayed command takes effect after the exchange has refused `recall --generator` |
| [delayed-operator-commands](delayed-operator-commands.md) | A delayed copy of an operator command undid a later one |
| [stale-pending-poll](stale-pending-poll.md) | A long poll answered `pending` after the verdict had been read |
| [repeated-removal-of-a-coordinator](repeated-removal-of-a-coordinator.md) | The repeat of a coordinator's `remove-node` fails |
| [repeated-remove-node-of-a-coordinator-fails](repeated-remove-node-of-a-coordinator-fails.md) | The repeat of a coordinator's `remove-node` fails |
| [full-disk-site-misses-schema](full-disk-site-misses-schema.md) | A site whose disk was full during `alter-table` never got the revision |

## Status described something else than the state

A report was derived from a proxy for what it claimed.

| Entry | Subject |
|---|---|
| [handler-panic-log](handler-panic-log.md) | A request handler's panic left no trace in the log |
| [lost-batch-count](lost-batch-count.md) | Status named ten lost batches, and did not say that there were more |
| [empty-recall-selector](empty-recall-selector.md) | An empty `--release-id` recalled a whole table |
| [corrupt-reference-unnoticed](corrupt-reference-unnoticed.md) | A corrupt reference stopped scoring unnoticed |
| [status-over-quota](status-over-quota.md) | `site status` exited 0 at a site that had used its quota |
| [status-ready-but-cannot-publish](status-ready-but-cannot-publish.md) | `site status` exited 0 at a site that could not publish |
| [tolerance-during-growth](tolerance-during-growth.md) | During growth, status tolerated more failures than the files did |
| [dashboard-counted-recalled-batches](dashboard-counted-recalled-batches.md) | The dashboard counted recalled batches |
| [dashboard-unknown-figures](dashboard-unknown-figures.md) | The dashboard showed unknown figures as facts |
| [upgrade-from-0.3.0-never-healthy](upgrade-from-0.3.0-never-healthy.md) | A rolling upgrade from 0.3.0 stopped at its first storage node |
| [reading-ok-without-catalogs](reading-ok-without-catalogs.md) | Status called reading ok when every batch and tile was lost |
| [schema-near-size-limit](schema-near-size-limit.md) | A scan schema just under 1 MiB got no answer |
| [status-leader-refusal](status-leader-refusal.md) | The status hid the leader's advice to restore |
| [unexplained-stalls](unexplained-stalls.md) | Stalls that earlier runs left unexplained |
| [site-status-fails-with-two-silent-coordinators](site-status-fails-with-two-silent-coordinators.md) | `site status` sometimes fails while two coordinators are silent |
| [stalled-disk-raises-no-alert](stalled-disk-raises-no-alert.md) | A stalled disk raised no alert |
| [status-ok-without-archive-majority](status-ok-without-archive-majority.md) | The status said "ok publishing" while nothing could commit |
| [dashboard-omits-revisions-and-warnings](dashboard-omits-revisions-and-warnings.md) | The dashboard omitted revisions and warnings, and drew stale figures as current |
| [generator-recall-stalls-ledger](generator-recall-stalls-ledger.md) | The recall of a generator stalled the ledger |
| [status-reading-ok-with-empty-disks](status-reading-ok-with-empty-disks.md) | `alliance status` said `ok reading` while no batch was readable |
| [last-ping-crashes-site](last-ping-crashes-site.md) | A site could crash when its last stream to a storage node ended |
| [calibration-stalls-the-leader](calibration-stalls-the-leader.md) | The leader stalled while many sites calibrated |
| [slow-fitter-blocks-default-view](slow-fitter-blocks-default-view.md) | A slow or starved fit kept a withdrawn view closed |
| [status-hides-loss-behind-a-layout-tile](status-hides-loss-behind-a-layout-tile.md) | Status called reading healthy while every catalog preceded a lost tile |

## Finding and keeping a leader

Members or coordinators kept an address, or a leader, that no longer worked.

| Entry | Subject |
|---|---|
| [invitation-lists-removed-coordinators](invitation-lists-removed-coordinators.md) | An invitation lists only removed coordinators |
| [idle-profile-of-release-5-finds-no-coordinator](idle-profile-of-release-5-finds-no-coordinator.md) | An idle profile of 0.5.0 does not find replaced coordinators |
| [coordinator-profile-addresses](coordinator-profile-addresses.md) | A coordinator knew only the coordinators that preceded it |
| [idle-member-addresses](idle-member-addresses.md) | A member that was idle during a replacement of the coordinators never connected again |
| [unreachable-leader](unreachable-leader.md) | A leader that only the coordinators reached kept leading |
| [leadership-alternates](leadership-alternates.md) | Two coordinators that no storage node reaches pass the leadership back and forth |
| [silent-coordinators-hide-unlisted-nodes](silent-coordinators-hide-unlisted-nodes.md) | Silent coordinator hosts hide running storage nodes from a restore |

## One member could take a shared resource

Connections, memory or ledger space had no limit for each member.

| Entry | Subject |
|---|---|
| [members-starve-each-other](members-starve-each-other.md) | One member could take a shared resource from the others |
| [idle-connections](idle-connections.md) | One reader's idle connections crashed a majority of the coordinators |
| [handshake-collapse](handshake-collapse.md) | A starved server completed no call after a pause |
| [pending-limit-bypass](pending-limit-bypass.md) | A site exceeded its limit of pending releases |
| [refused-uploads-grow-ledger](refused-uploads-grow-ledger.md) | Each publish that was refused for the quota added a record to the ledger |
| [upload-memory-starvation](upload-memory-starvation.md) | Six sites' slow uploads kept every honest scan batch out |
