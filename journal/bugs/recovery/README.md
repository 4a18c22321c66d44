# Bugs by root cause: recovery

## Recovery outside the log

`declare-lost` changed the voters without the leader's order and authorization.

| Entry | Subject |
|---|---|
| [restarted-majority-waits-for-a-dead-host](restarted-majority-waits-for-a-dead-host.md) | A restarted majority waits for a dead host |
| [declare-lost-removes-a-running-leader](declare-lost-removes-a-running-leader.md) | With one broken link, declare-lost removes the running leader |
| [declare-lost-not-archived](declare-lost-not-archived.md) | A restore undoes an acknowledged `declare-lost` |
| [declare-lost-stale-authorization](declare-lost-stale-authorization.md) | `declare-lost` obeys a revoked operator, and refuses a new one |
| [declare-lost-during-an-upgrade](declare-lost-during-an-upgrade.md) | During an upgrade, an empty disk blocks a later operator's `declare-lost` |
| [declare-lost-over-a-slow-link](declare-lost-over-a-slow-link.md) | `declare-lost` never succeeds over a slow link between coordinators |
| [declare-lost-skips-discovery](declare-lost-skips-discovery.md) | `declare-lost` does not discover replaced coordinators |
| [declare-lost-asks-one-storage-node](declare-lost-asks-one-storage-node.md) | `declare-lost` asks only one storage node for the coordinators |
| [delayed-declare-lost](delayed-declare-lost.md) | A refused `declare-lost` takes effect later |

## A restore took commands before its history was final

Every kind of command then needed code to merge it with the archives, again for each repeated restore.

| Entry | Subject |
|---|---|
| [restore-retired-certificate](restore-retired-certificate.md) | A restore never finished if a storage node had a retired certificate |
| [resume-pool-key-after-retirement](resume-pool-key-after-retirement.md) | After a new pool ID and a retirement, `resume` uses a wrong pool key |
| [repeated-restore-suspends-after-a-cancelled-renewal](repeated-restore-suspends-after-a-cancelled-renewal.md) | A repeated restore suspends a member whose unredeemed renewal was cancelled |
| [unrelated-suspension-undoes-a-key-replacement](unrelated-suspension-undoes-a-key-replacement.md) | An unrelated suspension undoes the last operator's key replacement |
| [join-before-resume-readmits-an-undone-join](join-before-resume-readmits-an-undone-join.md) | A join before `resume` makes the certificate of an undone join valid |
| [repeated-restore-keeps-an-unauthorized-renewal](repeated-restore-keeps-an-unauthorized-renewal.md) | A repeated restore keeps an auditor's certificate from an unauthorized renewal |
| [join-before-resume-readmits-a-lost-join](join-before-resume-readmits-a-lost-join.md) | A join before `resume` readmits the key of a lost join |
| [used-invitation-redeemed-before-resume](used-invitation-redeemed-before-resume.md) | A used invitation admits another key before `resume` |
| [repeated-restore-reopens-a-renewal](repeated-restore-reopens-a-renewal.md) | A repeated restore reopens a redeemed renewal invitation |
| [abandoned-restore](abandoned-restore.md) | An abandoned restore stopped the live exchange |
| [remove-node-during-restore](remove-node-during-restore.md) | remove-node never returned during a restore |
| [restore-forgot-removed-coordinators](restore-forgot-removed-coordinators.md) | A restore made the name of a removed coordinator usable again |
| [restore-rejected-an-accepted-release](restore-rejected-an-accepted-release.md) | A restore rejected a release that was in the pool |
| [restore-suspended-a-reinstated-member](restore-suspended-a-reinstated-member.md) | A restore suspended a reinstated member again |
| [restore-unrevoked-a-key](restore-unrevoked-a-key.md) | A restore without archives readmitted a revoked key |
| [second-restore](second-restore.md) | A second restore lost everything since the first |
| [silent-node-during-resume](silent-node-during-resume.md) | One silent storage node made resume drop suspensions and name every node |
| [resume-with-empty-disks](resume-with-empty-disks.md) | Resume kept the pool ID after every disk was lost |
| [restart-during-resume](restart-during-resume.md) | A restart during resume kept the pool ID |
| [restore-discarded-remove-node](restore-discarded-remove-node.md) | A restore discarded an acknowledged remove-node |
| [restore-readmitted-a-storage-node](restore-readmitted-a-storage-node.md) | A restore without archives readmitted a removed storage node |
| [restore-reopened-an-invitation](restore-reopened-an-invitation.md) | A restore without archives reopened a redeemed invitation |
| [repeated-restore-discarded-an-archive](repeated-restore-discarded-an-archive.md) | A repeated restore discarded the archive for which it was demanded |
| [restore-begun-by-an-earlier-release](restore-begun-by-an-earlier-release.md) | A restore that 0.5.0 began forgot its removals |
| [restore-finished-a-migration-early](restore-finished-a-migration-early.md) | A removal during a restore dropped a node that held shards |
| [restore-reissued-a-removed-certificate](restore-reissued-a-removed-certificate.md) | A restore gave a removed storage node a current certificate |
| [resume-repeated-the-new-pool-id](resume-repeated-the-new-pool-id.md) | Every later resume announced a new pool ID |
| [revoked-operator-in-a-restore](revoked-operator-in-a-restore.md) | A revoked operator key resumed a restore, or removed its storage nodes |
| [repeated-restore-invented-decisions](repeated-restore-invented-decisions.md) | A repeated restore made decisions that no operator had asked for |
| [replaced-founder-key-admitted-revoked-operators](replaced-founder-key-admitted-revoked-operators.md) | A founder with a replaced key left a restore to revoked operators |
| [restore-report-lost-in-a-restart](restore-report-lost-in-a-restart.md) | After a restart, `resume` did not report what a restore had discarded |
| [unresumed-restore-fills-disks](unresumed-restore-fills-disks.md) | Re-encoding fills the disks until a restore is resumed |
| [repeated-restore-drops-suspension](repeated-restore-drops-suspension.md) | A repeated restore dropped an acknowledged suspension |
| [repeated-restore-readmits-suspended-members](repeated-restore-readmits-suspended-members.md) | A repeated restore readmitted suspended members until `resume` |
| [repeated-restore-lowers-directory-revision](repeated-restore-lowers-directory-revision.md) | A repeated restore can lower the directory's revision |
| [repeated-restore-drops-cap](repeated-restore-drops-cap.md) | A repeated restore drops a cap after a clock correction |
| [no-revocation-before-resume](no-revocation-before-resume.md) | Before `resume`, an invitation could be redeemed but not cancelled |
| [election-before-resume-skips-the-archives](election-before-resume-skips-the-archives.md) | A leader that is elected before `resume` skips the archives |
| [repeated-restore-admits-only-a-revoked-operator-key](repeated-restore-admits-only-a-revoked-operator-key.md) | A repeated restore can admit only a revoked key of the last operator |
| [repeated-restore-readmits-a-lost-members-key](repeated-restore-readmits-a-lost-members-key.md) | A repeated restore readmits the revoked key of a member that joins again |
| [remove-node-asks-for-another-restore](remove-node-asks-for-another-restore.md) | `remove-node` asks for another restore |
| [repeated-restore-admits-a-suspended-operators-key](repeated-restore-admits-a-suspended-operators-key.md) | A repeated restore admits only a suspended operator's key for the founder |
| [repeated-remove-node-fails-during-a-restore](repeated-remove-node-fails-during-a-restore.md) | A repeated `remove-node` fails during a restore |
| [repeated-restore-admits-a-revoked-operators-key](repeated-restore-admits-a-revoked-operators-key.md) | A revoked operator key takes the founder's name in a repeated restore |
| [repeated-restore-accepts-an-unauthorized-certificate](repeated-restore-accepts-an-unauthorized-certificate.md) | A repeated restore accepts the certificate of a key replacement that it undid |
| [late-membership-leaves-a-restore-serving](late-membership-leaves-a-restore-serving.md) | A restore keeps serving after it learns of a newer storage membership |
| [repeated-restore-locks-out-a-rekeyed-operator](repeated-restore-locks-out-a-rekeyed-operator.md) | A repeated restore locks out a last operator whose key was replaced before |
| [repeated-restore-repeats-an-unauthorized-cap](repeated-restore-repeats-an-unauthorized-cap.md) | A repeated restore raises a cap for a suspended operator |
| [repeated-restore-locks-out-a-join-of-release-5](repeated-restore-locks-out-a-join-of-release-5.md) | A repeated restore locks out a last operator that joined with 0.5.0 |
| [delayed-resume-skips-the-checkpoint](delayed-resume-skips-the-checkpoint.md) | A delayed copy of a refused `resume` disables `--checkpoint` |
| [repeated-restore-refuses-an-earlier-valid-key](repeated-restore-refuses-an-earlier-valid-key.md) | A repeated restore refuses a key that was valid before its renewal |
| [stalled-archive-blocks-resume](stalled-archive-blocks-resume.md) | A stalled read of one archive blocks `resume` |
| [resume-revokes-a-replaced-key-again](resume-revokes-a-replaced-key-again.md) | `resume` revokes the key that `invite --new-key` admitted during the restore |
| [resume-report-lost-with-the-leader](resume-report-lost-with-the-leader.md) | After a leader change, `resume` omits a member that it revoked |
| [resume-revokes-its-caller](resume-revokes-its-caller.md) | `resume` revokes the operator that runs it |
| [outdated-node-revokes-the-last-operator](outdated-node-revokes-the-last-operator.md) | After a second restore, an outdated storage node makes `resume` revoke the last operator |
| [lost-revocation-locks-out-every-operator](lost-revocation-locks-out-every-operator.md) | A lost revocation of the only restored operator locks everyone out |
| [remove-node-succeeds-before-resume](remove-node-succeeds-before-resume.md) | `remove-node` succeeds for a running node before `resume` |
| [stopped-node-repeats-an-earlier-report](stopped-node-repeats-an-earlier-report.md) | A storage node that missed a readmission makes `resume` undo it |

## State left the leader before the archives had it

The wait for the archives could be waived or skipped, so no recovery knew that it had everything.

| Entry | Subject |
|---|---|
| [end-of-drain-not-archived](end-of-drain-not-archived.md) | A restore undoes a drain after `remove-node` has said "can be shut down" |
| [archive-failed-sync](archive-failed-sync.md) | One failed sync made an archive useless |
| [status-without-archive](status-without-archive.md) | Status was healthy while no storage node had an archive |
| [acknowledged-before-archived](acknowledged-before-archived.md) | A restore lost the last acknowledged commands |
| [acknowledged-by-one-archive](acknowledged-by-one-archive.md) | A majority of the archives could lack an acknowledged command |
| [repeated-upload-before-the-archives](repeated-upload-before-the-archives.md) | A repeated upload disclosed a release that the archives lacked |
| [archives-paused-together](archives-paused-together.md) | Every archive stopped following the ledger at the same time |
| [coordinator-removal-not-archived](coordinator-removal-not-archived.md) | A coordinator's removal is acknowledged before any archive has it |
| [follower-signs-unarchived-version](follower-signs-unarchived-version.md) | A follower signs a version that no archive has |
| [leader-removal-not-archived](leader-removal-not-archived.md) | A restore undoes the removal of the leader |
| [new-leader-serves-a-cached-unarchived-checkpoint](new-leader-serves-a-cached-unarchived-checkpoint.md) | A new leader serves a cached checkpoint that no archive has |
| [paused-leader-skips-the-archives](paused-leader-skips-the-archives.md) | After its own pause, a leader acknowledges without the archives |
| [remove-node-releases-the-only-archive](remove-node-releases-the-only-archive.md) | `remove-node` succeeds while the removed node has the only archive |
| [release-archive-writer-failed](release-archive-writer-failed.md) | The archive of a release could not be written |
| [waived-archives-lose-suspensions](waived-archives-lose-suspensions.md) | A resume without the archives loses suspensions |
| [stale-latest-after-failover](stale-latest-after-failover.md) | A new leader answered with an older version |

## Nothing was fenced

Old, foreign and removed disks could form a quorum, and checksums had to guess which history was real.

| Entry | Subject |
|---|---|
| [restore-ignored-a-draining-node](restore-ignored-a-draining-node.md) | A restore ignored a draining storage node |
| [data-directory-of-another-alliance](data-directory-of-another-alliance.md) | One storage node with another alliance's data gets the ledger replaced |
| [replay-forgets-a-later-node](replay-forgets-a-later-node.md) | A replay discards the record of a later storage node |
| [old-disks-signed-a-fork](old-disks-signed-a-fork.md) | Old coordinator disks served and signed a fork |
| [restore-beside-running-coordinators](restore-beside-running-coordinators.md) | A profile from before a rotation restored beside running coordinators |
| [restore-kept-a-fork](restore-kept-a-fork.md) | A restore kept a forked or outdated ledger |
| [sole-founder-starts-alone](sole-founder-starts-alone.md) | A sole founder started alone from an earlier copy |
| [restore-from-a-minority](restore-from-a-minority.md) | A restore from one outdated archive kept the pool ID |
| [restore-from-half-of-the-archives](restore-from-half-of-the-archives.md) | A restore from half of the archives kept the pool ID |
| [restore-with-earlier-storage-nodes](restore-with-earlier-storage-nodes.md) | A restore demanded a new pool ID from intact storage nodes of 0.5.0 |
| [compaction-repeated-under-an-earlier-leader](compaction-repeated-under-an-earlier-leader.md) | An archive downloaded snapshots without end from a leader of 0.5.0 |
| [new-leader-discarded-a-returned-archive](new-leader-discarded-a-returned-archive.md) | A new leader of a restore replaced the newer archive of a returned node |
| [added-coordinator-cannot-restore-from-archive](added-coordinator-cannot-restore-from-archive.md) | An added coordinator with an empty disk finds no archive |
| [restore-on-another-host-lowers-directory-revision](restore-on-another-host-lowers-directory-revision.md) | A restore that is repeated on another host can lower the directory's revision |
| [restore-takes-a-storage-node-for-a-coordinator](restore-takes-a-storage-node-for-a-coordinator.md) | A restore mistakes a storage node for a running coordinator |
| [backup-restore-ignores-saved-storage-nodes](backup-restore-ignores-saved-storage-nodes.md) | `restore --backup` did not ask the storage nodes that its profile lists |
| [removed-nodes-form-a-restore-quorum](removed-nodes-form-a-restore-quorum.md) | Removed storage nodes can form the quorum of a restore |
| [removed-nodes-confirm-old-disks](removed-nodes-confirm-old-disks.md) | Removed storage nodes can confirm the coordinators' old disks |
| [unidentified-data-stops-the-exchange](unidentified-data-stops-the-exchange.md) | Foreign data that names no alliance still stops the exchange |
| [empty-pool-log-admits-a-foreign-archive](empty-pool-log-admits-a-foreign-archive.md) | A restore adopts a foreign archive if either pool log is empty |
| [empty-catalog-copies-a-foreign-pool-log](empty-catalog-copies-a-foreign-pool-log.md) | An empty catalog copies a foreign pool log |
| [corrected-clock-rejects-honest-archives](corrected-clock-rejects-honest-archives.md) | After a clock correction, a restore rejects every honest archive |
| [late-report-counts-a-lost-archive](late-report-counts-a-lost-archive.md) | A late report of a membership counts a node that lost its archive |
| [sealed-backup-rejects-honest-archives](sealed-backup-rejects-honest-archives.md) | A sealed backup from before a waiver rejects every honest archive |
| [readded-node-loses-its-archive](readded-node-loses-its-archive.md) | A restore of 0.5.0 overwrites the archive of a node that is added again |

## Backups and their tiles

A backup depended on files that it did not check or wait for.

| Entry | Subject |
|---|---|
| [backup-behind-lost-tiles](backup-behind-lost-tiles.md) | Lost tiles kept a backup from saving the others |
| [stalled-backup](stalled-backup.md) | A backup hung on a paused leader |
| [catalog-refill](catalog-refill.md) | With small tiles and a distant leader, empty catalogs were never refilled |
| [restore-tiles-incomplete-backup](restore-tiles-incomplete-backup.md) | A restore of tiles succeeded with a backup that lacked them |

## A damaged or oversized file stopped a node

| Entry | Subject |
|---|---|
| [bad-sector-disables-archive](bad-sector-disables-archive.md) | One bad sector disabled an archive for good |
| [corrupt-newest-archive](corrupt-newest-archive.md) | One flipped bit in the newest archive kept the exchange down |
| [failed-sync-panics-coordinator](failed-sync-panics-coordinator.md) | A failed sync made a busy coordinator panic |
| [size-limits-disagree](size-limits-disagree.md) | The ledger accepted records that no snapshot or tile could carry |

## A node counted because it answered

| Entry | Subject |
|---|---|
| [full-disk-blocks-restart](full-disk-blocks-restart.md) | Beside a full storage disk, the restart of another storage node stopped the exchange |
| [lagging-coordinator-blocks-restart](lagging-coordinator-blocks-restart.md) | Beside a coordinator that was far behind, the restart of another stopped the exchange |
| [leader-cannot-dial-storage](leader-cannot-dial-storage.md) | A leader that could not dial the storage nodes kept leading |
| [newest-log-cannot-be-copied](newest-log-cannot-be-copied.md) | A coordinator with the newest log that could not dial out blocked the epoch change |
| [one-slow-disk-blocks-power-cut](one-slow-disk-blocks-power-cut.md) | With one slow disk, the coordinators outbid each other after a power cut |
| [reused-addresses-hide-archives](reused-addresses-hide-archives.md) | Empty coordinators found no storage node at a reused address |
| [slow-disks-repeat-epoch-changes](slow-disks-repeat-epoch-changes.md) | With slow disks or long links, each epoch ended before it had a leader |
| [storage-node-reuses-coordinator-name](storage-node-reuses-coordinator-name.md) | A storage node could take a removed coordinator's name, and was then never heard |
| [unreachable-coordinator-repeats-epochs](unreachable-coordinator-repeats-epochs.md) | A coordinator that no node could dial began one epoch after another |
| [returned-file-is-never-copied](returned-file-is-never-copied.md) | Backups never copied a file that returned after its abandonment |
| [half-connected-coordinator-hides-declare-lost](half-connected-coordinator-hides-declare-lost.md) | One half-connected coordinator made the status advise `restore` instead of `declare-lost` |
| [silent-coordinator-never-rejoins](silent-coordinator-never-rejoins.md) | After a new pool ID, an intact coordinator stayed out, and nothing said why |
| [old-profiles-ignore-unknown-storage-nodes](old-profiles-ignore-unknown-storage-nodes.md) | Coordinators with old disks and profiles ignored the storage nodes that were added since |
| [refused-holder-counts-as-lost](refused-holder-counts-as-lost.md) | `abandon-lost-files` gave up the files of a running node with a retired certificate |

## An order of lineages or epochs outranked evidence, or a restore forgot

| Entry | Subject |
|---|---|
| [old-disk-from-before-growth](old-disk-from-before-growth.md) | One host with disks from before the alliance grew replaces the ledger |
| [old-storage-profiles-block-restore](old-storage-profiles-block-restore.md) | A backup cannot be restored with old copies of the storage nodes' profiles |
| [repeated-restore-ignores-newer-backup](repeated-restore-ignores-newer-backup.md) | A repeated `restore` ignores a newer backup |
| [restore-ignores-proven-rollback](restore-ignores-proven-rollback.md) | `restore` keeps the pool ID although its backup proves a rollback |
| [unused-restore-overwrites-live-exchange](unused-restore-overwrites-live-exchange.md) | An unused restore replaces the running ledger |
| [invite-all-keeps-invalid-files](invite-all-keeps-invalid-files.md) | `invite --all` keeps invitations that no longer work |
| [lost-site-cannot-resend-charges](lost-site-cannot-resend-charges.md) | A site that joined after the backup cannot send its charges again |
| [old-backup-keeps-version-5-rules](old-backup-keeps-version-5-rules.md) | A backup of 0.7.0 is restored without the rules for lost charges |
| [rotation-after-restore-locks-out-shards](rotation-after-restore-locks-out-shards.md) | A rotation after a restore locks out honest storage nodes |
| [paused-node-blocks-tile-restore](paused-node-blocks-tile-restore.md) | One silent storage node stopped the restore of tiles and files |
| [restore-readmits-stolen-node](restore-readmits-stolen-node.md) | A restore gives a removed storage node the new keys |
| [restore-unblocks-recalled-generator](restore-unblocks-recalled-generator.md) | After a new pool ID, a generator's recall cannot be repeated |
| [restore-readmits-an-answering-node](restore-readmits-an-answering-node.md) | A restore made a removed storage node a member again if it answered |
| [lost-site-blocks-default-view](lost-site-blocks-default-view.md) | A site that the backup lacks blocked the default view |
| [repeated-restore-skips-catalogs](repeated-restore-skips-catalogs.md) | A repeated restore skipped the catalogs that the first run did not reach |
| [second-restore-skips-catalogs](second-restore-skips-catalogs.md) | A second restore from one backup skipped every catalog |
