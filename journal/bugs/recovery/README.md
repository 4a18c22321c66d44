# Bugs: recovery

| Entry | Subject |
|---|---|
| [backup-during-fit-double-charge](backup-during-fit-double-charge.md) | A backup taken during a fit made the restored site charge it twice |
| [restore-raises-cap](restore-raises-cap.md) | A restore raised the local cap, even with a mirror |
| [delayed-operator-commands](delayed-operator-commands.md) | A delayed copy of an operator command undid a later one |
| [reading-ok-without-catalogs](reading-ok-without-catalogs.md) | Status called reading ok when every batch and tile was lost |
| [signed-url-content](signed-url-content.md) | A signed URL served other rows under a new pool ID |
| [abandoned-restore](abandoned-restore.md) | An abandoned restore stopped the live exchange |
| [archive-failed-sync](archive-failed-sync.md) | One failed sync made an archive useless |
| [old-disks-signed-a-fork](old-disks-signed-a-fork.md) | Old coordinator disks served and signed a fork |
| [remove-node-during-restore](remove-node-during-restore.md) | remove-node never returned during a restore |
| [restore-beside-running-coordinators](restore-beside-running-coordinators.md) | A profile from before a rotation restored beside running coordinators |
| [restore-forgot-removed-coordinators](restore-forgot-removed-coordinators.md) | A restore made the name of a removed coordinator usable again |
| [restore-kept-a-fork](restore-kept-a-fork.md) | A restore kept a forked or outdated ledger |
| [restore-rejected-an-accepted-release](restore-rejected-an-accepted-release.md) | A restore rejected a release that was in the pool |
| [restore-suspended-a-reinstated-member](restore-suspended-a-reinstated-member.md) | A restore suspended a reinstated member again |
| [restore-unrevoked-a-key](restore-unrevoked-a-key.md) | A restore without archives readmitted a revoked key |
| [second-restore](second-restore.md) | A second restore lost everything since the first |
| [silent-node-during-resume](silent-node-during-resume.md) | One silent storage node made resume drop suspensions and name every node |
| [status-without-archive](status-without-archive.md) | Status was healthy while no storage node had an archive |
| [outage-cancelled-reencoding](outage-cancelled-reencoding.md) | An outage of the coordinators cancelled the re-encoding that frees space |
| [stale-pending-poll](stale-pending-poll.md) | A long poll answered `pending` after the verdict had been read |
| [schema-near-size-limit](schema-near-size-limit.md) | A scan schema just under 1 MiB got no answer |
| [acknowledged-before-archived](acknowledged-before-archived.md) | A restore lost the last acknowledged commands |
| [backup-behind-lost-tiles](backup-behind-lost-tiles.md) | Lost tiles kept a backup from saving the others |
| [coordinator-profile-addresses](coordinator-profile-addresses.md) | A coordinator knew only the coordinators that preceded it |
| [idle-member-addresses](idle-member-addresses.md) | A member that was idle during a replacement of the coordinators never connected again |
| [resume-with-empty-disks](resume-with-empty-disks.md) | Resume kept the pool ID after every disk was lost |
| [sole-founder-starts-alone](sole-founder-starts-alone.md) | A sole founder started alone from an earlier copy |
| [stalled-backup](stalled-backup.md) | A backup hung on a paused leader |
| [status-leader-refusal](status-leader-refusal.md) | The status hid the leader's advice to restore |
| [unreachable-leader](unreachable-leader.md) | A leader that only the coordinators reached kept leading |
| [catalog-refill](catalog-refill.md) | With small tiles and a distant leader, empty catalogs were never refilled |
| [restore-tiles-incomplete-backup](restore-tiles-incomplete-backup.md) | A restore of tiles succeeded with a backup that lacked them |
| [acknowledged-by-one-archive](acknowledged-by-one-archive.md) | A majority of the archives could lack an acknowledged command |
| [restart-during-resume](restart-during-resume.md) | A restart during resume kept the pool ID |
| [restore-discarded-remove-node](restore-discarded-remove-node.md) | A restore discarded an acknowledged remove-node |
| [restore-from-a-minority](restore-from-a-minority.md) | A restore from one outdated archive kept the pool ID |
| [restore-readmitted-a-storage-node](restore-readmitted-a-storage-node.md) | A restore without archives readmitted a removed storage node |
| [restore-reopened-an-invitation](restore-reopened-an-invitation.md) | A restore without archives reopened a redeemed invitation |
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
| [plain-loop-resumed-by-iterate-epoch](plain-loop-resumed-by-iterate-epoch.md) | `iterate_epoch` repeats the minibatches of a plain training loop |
| [compaction-repeated-under-an-earlier-leader](compaction-repeated-under-an-earlier-leader.md) | An archive downloaded snapshots without end from a leader of 0.5.0 |
| [new-leader-discarded-a-returned-archive](new-leader-discarded-a-returned-archive.md) | A new leader of a restore replaced the newer archive of a returned node |
| [repeated-restore-invented-decisions](repeated-restore-invented-decisions.md) | A repeated restore made decisions that no operator had asked for |
| [replaced-founder-key-admitted-revoked-operators](replaced-founder-key-admitted-revoked-operators.md) | A founder with a replaced key left a restore to revoked operators |
| [restore-report-lost-in-a-restart](restore-report-lost-in-a-restart.md) | After a restart, `resume` did not report what a restore had discarded |
| [unresumed-restore-fills-disks](unresumed-restore-fills-disks.md) | Re-encoding fills the disks until a restore is resumed |
| [repeated-restore-drops-suspension](repeated-restore-drops-suspension.md) | A repeated restore dropped an acknowledged suspension |
| [restarted-majority-waits-for-a-dead-host](restarted-majority-waits-for-a-dead-host.md) | A restarted majority waits for a dead host |
| [repeated-restore-drops-suspension](repeated-restore-drops-suspension.md) | A repeated restore drops an acknowledged suspension |
| [deleted-header-revives-generator](deleted-header-revives-generator.md) | Deleting a `.header` made a replaced generator publish again |
| [added-coordinator-cannot-restore-from-archive](added-coordinator-cannot-restore-from-archive.md) | An added coordinator with an empty disk finds no archive |
| [site-status-fails-with-two-silent-coordinators](site-status-fails-with-two-silent-coordinators.md) | `site status` sometimes fails while two coordinators are silent |
| [repeated-restore-readmits-suspended-members](repeated-restore-readmits-suspended-members.md) | A repeated restore readmitted suspended members until `resume` |
| [past-clock-delays-coordinators](past-clock-delays-coordinators.md) | Coordinators stay unreachable for a minute after a clock correction |
| [repeated-restore-lowers-directory-revision](repeated-restore-lowers-directory-revision.md) | A repeated restore can lower the directory's revision |
| [backup-replaces-a-symbolic-link](backup-replaces-a-symbolic-link.md) | A backup replaces a symbolic link instead of its target |
| [coordinator-removal-not-archived](coordinator-removal-not-archived.md) | A coordinator's removal is acknowledged before any archive has it |
| [declare-lost-removes-a-running-leader](declare-lost-removes-a-running-leader.md) | With one broken link, declare-lost removes the running leader |
| [follower-signs-unarchived-version](follower-signs-unarchived-version.md) | A follower signs a version that no archive has |
| [repeated-restore-drops-cap](repeated-restore-drops-cap.md) | A repeated restore drops a cap after a clock correction |
| [restore-on-another-host-lowers-directory-revision](restore-on-another-host-lowers-directory-revision.md) | A restore that is repeated on another host can lower the directory's revision |
| [restore-takes-a-storage-node-for-a-coordinator](restore-takes-a-storage-node-for-a-coordinator.md) | A restore mistakes a storage node for a running coordinator |
| [leader-removal-not-archived](leader-removal-not-archived.md) | A restore undoes the removal of the leader |
| [new-leader-serves-a-cached-unarchived-checkpoint](new-leader-serves-a-cached-unarchived-checkpoint.md) | A new leader serves a cached checkpoint that no archive has |
| [paused-leader-skips-the-archives](paused-leader-skips-the-archives.md) | After its own pause, a leader acknowledges without the archives |
| [tiles-beside-a-linked-directory](tiles-beside-a-linked-directory.md) | A backup's tiles go elsewhere if `--output` has `..` after a linked directory |
| [cluster-up-after-a-kill](cluster-up-after-a-kill.md) | `cluster up` fails right after a kill |
| [declare-lost-not-archived](declare-lost-not-archived.md) | A restore undoes an acknowledged `declare-lost` |
| [backup-restore-ignores-saved-storage-nodes](backup-restore-ignores-saved-storage-nodes.md) | `restore --backup` did not ask the storage nodes that its profile lists |
| [no-revocation-before-resume](no-revocation-before-resume.md) | Before `resume`, an invitation could be redeemed but not cancelled |
| [cluster-up-during-a-handover](cluster-up-during-a-handover.md) | `cluster up` right after `SIGTERM` leaves the old leader stopped |
| [declare-lost-stale-authorization](declare-lost-stale-authorization.md) | `declare-lost` obeys a revoked operator, and refuses a new one |
| [election-before-resume-skips-the-archives](election-before-resume-skips-the-archives.md) | A leader that is elected before `resume` skips the archives |
| [removed-nodes-form-a-restore-quorum](removed-nodes-form-a-restore-quorum.md) | Removed storage nodes can form the quorum of a restore |
| [repeated-restore-admits-only-a-revoked-operator-key](repeated-restore-admits-only-a-revoked-operator-key.md) | A repeated restore can admit only a revoked key of the last operator |
| [repeated-restore-readmits-a-lost-members-key](repeated-restore-readmits-a-lost-members-key.md) | A repeated restore readmits the revoked key of a member that joins again |
| [declare-lost-during-an-upgrade](declare-lost-during-an-upgrade.md) | During an upgrade, an empty disk blocks a later operator's `declare-lost` |
| [declare-lost-over-a-slow-link](declare-lost-over-a-slow-link.md) | `declare-lost` never succeeds over a slow link between coordinators |
| [remove-node-asks-for-another-restore](remove-node-asks-for-another-restore.md) | `remove-node` asks for another restore |
| [removed-nodes-confirm-old-disks](removed-nodes-confirm-old-disks.md) | Removed storage nodes can confirm the coordinators' old disks |
| [repeated-restore-admits-a-suspended-operators-key](repeated-restore-admits-a-suspended-operators-key.md) | A repeated restore admits only a suspended operator's key for the founder |
| [repeated-remove-node-fails-during-a-restore](repeated-remove-node-fails-during-a-restore.md) | A repeated `remove-node` fails during a restore |
| [repeated-restore-admits-a-revoked-operators-key](repeated-restore-admits-a-revoked-operators-key.md) | A revoked operator key takes the founder's name in a repeated restore |
| [sealed-release-test-raced-a-restart](sealed-release-test-raced-a-restart.md) | A test asked a storage node too soon after a coordinator's restart |
| [coordinator-change-is-backdated](coordinator-change-is-backdated.md) | The audit trail backdates a change of the coordinators, and omits its operator |
| [declare-lost-skips-discovery](declare-lost-skips-discovery.md) | `declare-lost` does not discover replaced coordinators |
| [leadership-alternates](leadership-alternates.md) | Two coordinators that no storage node reaches pass the leadership back and forth |
| [repeated-removal-of-a-coordinator](repeated-removal-of-a-coordinator.md) | The repeat of a coordinator's `remove-node` fails |
| [repeated-remove-node-of-a-coordinator-fails](repeated-remove-node-of-a-coordinator-fails.md) | The repeat of a coordinator's `remove-node` fails |
| [repeated-restore-accepts-an-unauthorized-certificate](repeated-restore-accepts-an-unauthorized-certificate.md) | A repeated restore accepts the certificate of a key replacement that it undid |
| [root-restore-locks-ledger](root-restore-locks-ledger.md) | After root's `restore` on an empty disk, the coordinator cannot start |
| [unidentified-data-stops-the-exchange](unidentified-data-stops-the-exchange.md) | Foreign data that names no alliance still stops the exchange |
| [coordinator-recovery-over-a-slow-link](coordinator-recovery-over-a-slow-link.md) | A coordinator never recovers over a slow link |
| [declare-lost-asks-one-storage-node](declare-lost-asks-one-storage-node.md) | `declare-lost` asks only one storage node for the coordinators |
| [empty-pool-log-admits-a-foreign-archive](empty-pool-log-admits-a-foreign-archive.md) | A restore adopts a foreign archive if either pool log is empty |
| [large-directory-over-a-slow-link](large-directory-over-a-slow-link.md) | A large directory never arrives over a slow link |
| [late-membership-leaves-a-restore-serving](late-membership-leaves-a-restore-serving.md) | A restore keeps serving after it learns of a newer storage membership |
| [refused-restore-changes-file-owners](refused-restore-changes-file-owners.md) | A refused restore gives root's unrelated files to another user |
| [repeated-restore-locks-out-a-rekeyed-operator](repeated-restore-locks-out-a-rekeyed-operator.md) | A repeated restore locks out a last operator whose key was replaced before |
| [repeated-restore-repeats-an-unauthorized-cap](repeated-restore-repeats-an-unauthorized-cap.md) | A repeated restore raises a cap for a suspended operator |
| [root-restore-replaces-the-data-group](root-restore-replaces-the-data-group.md) | Root's restore replaces the group of an existing data directory |
| [silent-coordinators-hide-unlisted-nodes](silent-coordinators-hide-unlisted-nodes.md) | Silent coordinator hosts hide running storage nodes from a restore |
| [repeated-restore-locks-out-a-join-of-release-5](repeated-restore-locks-out-a-join-of-release-5.md) | A repeated restore locks out a last operator that joined with 0.5.0 |
| [delayed-declare-lost](delayed-declare-lost.md) | A refused `declare-lost` takes effect later |
| [delayed-resume-skips-the-checkpoint](delayed-resume-skips-the-checkpoint.md) | A delayed copy of a refused `resume` disables `--checkpoint` |
| [duplicate-chunks-over-a-slow-link](duplicate-chunks-over-a-slow-link.md) | Duplicate chunks interrupt a copy over a slow link |
| [lagging-follower-over-a-slow-link](lagging-follower-over-a-slow-link.md) | A lagging follower behind a slow link leaves no leader for minutes |
| [remove-node-releases-the-only-archive](remove-node-releases-the-only-archive.md) | `remove-node` succeeds while the removed node has the only archive |
| [root-restore-locks-a-group-volume](root-restore-locks-a-group-volume.md) | Root's restore onto a group-writable volume locks the coordinator out |
| [empty-catalog-copies-a-foreign-pool-log](empty-catalog-copies-a-foreign-pool-log.md) | An empty catalog copies a foreign pool log |
| [repeated-restore-refuses-an-earlier-valid-key](repeated-restore-refuses-an-earlier-valid-key.md) | A repeated restore refuses a key that was valid before its renewal |
| [corrected-clock-rejects-honest-archives](corrected-clock-rejects-honest-archives.md) | After a clock correction, a restore rejects every honest archive |
| [late-report-counts-a-lost-archive](late-report-counts-a-lost-archive.md) | A late report of a membership counts a node that lost its archive |
| [sealed-backup-rejects-honest-archives](sealed-backup-rejects-honest-archives.md) | A sealed backup from before a waiver rejects every honest archive |
| [stalled-archive-blocks-resume](stalled-archive-blocks-resume.md) | A stalled read of one archive blocks `resume` |
| [unreadable-backup-fails-check](unreadable-backup-fails-check.md) | An unreadable backup fails `site check` |
| [resume-revokes-a-replaced-key-again](resume-revokes-a-replaced-key-again.md) | `resume` revokes the key that `invite --new-key` admitted during the restore |
| [root-restore-cannot-find-the-service-user](root-restore-cannot-find-the-service-user.md) | Root's restore locks out a coordinator whose user owns neither its profile nor its volume |
| [release-archive-writer-failed](release-archive-writer-failed.md) | The archive of a release could not be written |
| [waived-archives-lose-suspensions](waived-archives-lose-suspensions.md) | A resume without the archives loses suspensions |
| [resume-report-lost-with-the-leader](resume-report-lost-with-the-leader.md) | After a leader change, `resume` omits a member that it revoked |
| [resume-revokes-its-caller](resume-revokes-its-caller.md) | `resume` revokes the operator that runs it |
| [backup-test-searches-compressed-bytes](backup-test-searches-compressed-bytes.md) | A test searches a compressed backup for keys |
| [local-clusters-share-a-port](local-clusters-share-a-port.md) | Two local clusters choose the same port |
| [outdated-node-revokes-the-last-operator](outdated-node-revokes-the-last-operator.md) | After a second restore, an outdated storage node makes `resume` revoke the last operator |
| [lost-revocation-locks-out-every-operator](lost-revocation-locks-out-every-operator.md) | A lost revocation of the only restored operator locks everyone out |
| [readded-node-loses-its-archive](readded-node-loses-its-archive.md) | A restore of 0.5.0 overwrites the archive of a node that is added again |
| [remove-node-succeeds-before-resume](remove-node-succeeds-before-resume.md) | `remove-node` succeeds for a running node before `resume` |
| [stopped-node-repeats-an-earlier-report](stopped-node-repeats-an-earlier-report.md) | A storage node that missed a readmission makes `resume` undo it |
