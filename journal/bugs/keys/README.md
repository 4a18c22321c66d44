# Bugs: keys

| Entry | Subject |
|---|---|
| [renewal-blocks-rotation](renewal-blocks-rotation.md) | An unredeemed renewal invitation kept a member from following a key rotation |
| [renewal-revives-key](renewal-revives-key.md) | A renewal invitation made a revoked key valid again |
| [revoked-key-open-request](revoked-key-open-request.md) | A revoked key acted through a request that it had opened earlier |
| [stalled-disk-suspension](stalled-disk-suspension.md) | A node with a stalled disk kept serving a suspended member |
| [restore-retired-certificate](restore-retired-certificate.md) | A restore never finished if a storage node had a retired certificate |
| [add-node-retired-profile](add-node-retired-profile.md) | add-node reused a coordinator's profile from before a key rotation |
| [reinstated-member-refused](reinstated-member-refused.md) | A partitioned node refused a reinstated member as suspended |
| [directory-size](directory-size.md) | Schemas of over 64 MiB in all disabled the exchange for good |
| [view-coverage-after-recall](view-coverage-after-recall.md) | After a recall, versions served a view below the coverage limit |
| [audit-checkpoint-edited-part](audit-checkpoint-edited-part.md) | The audit checkpoint missed an edit that kept a part's size and time |
| [audit-head-pool-id](audit-head-pool-id.md) | An audit export verified under another pool ID |
| [audit-header-edits](audit-header-edits.md) | `audit verify` accepted an edited header |
| [audit-pool-key-after-rotation](audit-pool-key-after-rotation.md) | No `--pool-key` verified an export directory after a rotation |
| [founding-pool-key](founding-pool-key.md) | A new alliance gave every storage node the pool's signing key |
| [isolated-node-revocation](isolated-node-revocation.md) | An isolated node keeps serving a revoked key |
| [lost-rotation-key](lost-rotation-key.md) | Losing the operator's profile ends key rotation |
| [agent-kept-old-profile](agent-kept-old-profile.md) | `site status` was ready while the running site had an old profile |
| [audit-report-omitted-recalls](audit-report-omitted-recalls.md) | `audit report` omitted the export's end, and most recalls |
| [unlabeled-exchange-cap](unlabeled-exchange-cap.md) | The exchange's cap was shown as the site's |
| [foreign-storage-certificate-follows-rotation](foreign-storage-certificate-follows-rotation.md) | A stolen authority's key for a storage node follows a rotation |
| [old-renewal-blocks-rotation](old-renewal-blocks-rotation.md) | An unredeemed renewal from 0.5.0 locks its member out during the upgrade |
| [old-checkpoint-hides-recalls](old-checkpoint-hides-recalls.md) | An audit checkpoint of 0.5.0 hides recalls from a generator's row |
| [future-dated-certificates](future-dated-certificates.md) | A leader with a fast clock locks members out |
| [wrong-clock-node-refuses-members](wrong-clock-node-refuses-members.md) | One node with a wrong clock fails publishes and pulls |
| [stale-node-refuses-new-key](stale-node-refuses-new-key.md) | A partitioned node refuses a site's new signing key |
| [invitation-lists-removed-coordinators](invitation-lists-removed-coordinators.md) | An invitation lists only removed coordinators |
| [interrupted-new-key-join](interrupted-new-key-join.md) | An interrupted join with a new key cannot be repeated |
| [short-command-skips-renewal](short-command-skips-renewal.md) | A short `pool` command does not renew its certificate |
| [shared-profile-permissions](shared-profile-permissions.md) | One user's files locked other users out of a site's profile |
| [past-clock-expires-certificates](past-clock-expires-certificates.md) | Clocks in the past leave storage nodes with expired certificates |
| [earlier-release-renews-in-a-loop](earlier-release-renews-in-a-loop.md) | A member of 0.5.0 with a fast clock renews its certificate in a loop |
| [root-command-locks-profile](root-command-locks-profile.md) | After a change of coordinators, root's command keeps `site run` from starting |
| [profile-load-undoes-confirmation](profile-load-undoes-confirmation.md) | Loading a profile could undo another process's saved confirmation |
| [full-disk-leaves-a-retired-certificate](full-disk-leaves-a-retired-certificate.md) | A disk that is full during a rotation keeps the old certificate |
| [old-key-overwrites-certificate](old-key-overwrites-certificate.md) | A dashboard with the operator's replaced key corrupts the operator's profile |
| [open-races-with-rotation](open-races-with-rotation.md) | A reader fails to start while another with its profile follows a retirement |
| [stalled-disk-ignores-retirement](stalled-disk-ignores-retirement.md) | A node with a stalled disk ignores a retirement |
| [unsaved-key-history-locks-profile](unsaved-key-history-locks-profile.md) | A full disk during a key rotation locks a reader out of its profile |
| [state-lock-timeout-repeats](state-lock-timeout-repeats.md) | One suspended reader delays the others of its profile by several lock timeouts |
| [stale-client-lowers-checkpoint](stale-client-lowers-checkpoint.md) | A client that missed a rotation lowered its profile's saved version |
| [delayed-rotation-after-retire-keys](delayed-rotation-after-retire-keys.md) | A delayed `rotate-keys` takes effect after a later `retire-keys` |
| [invite-replaces-a-symbolic-link](invite-replaces-a-symbolic-link.md) | `invite --output` replaces a symbolic link |
| [resume-pool-key-after-retirement](resume-pool-key-after-retirement.md) | After a new pool ID and a retirement, `resume` uses a wrong pool key |
| [refused-recall-keeps-order-revision](refused-recall-keeps-order-revision.md) | A delayed command takes effect after the exchange has refused `recall --generator` |
| [invitation-reverts-the-pool-key](invitation-reverts-the-pool-key.md) | An invitation from before a new pool ID reverts `pool_key` |
| [repeated-restore-suspends-after-a-cancelled-renewal](repeated-restore-suspends-after-a-cancelled-renewal.md) | A repeated restore suspends a member whose unredeemed renewal was cancelled |
| [rounded-join-key](rounded-join-key.md) | A rounded join key matched another patient's label |
| [unrelated-suspension-undoes-a-key-replacement](unrelated-suspension-undoes-a-key-replacement.md) | An unrelated suspension undoes the last operator's key replacement |
| [renewal-keeps-a-forked-checkpoint](renewal-keeps-a-forked-checkpoint.md) | A renewal does not repair a reader with a forked key history |
| [retirement-locks-out-old-disk](retirement-locks-out-old-disk.md) | `retire-keys` locks out a coordinator whose profile predates the rotation |
| [unfinished-rotation-keeps-stolen-keys](unfinished-rotation-keeps-stolen-keys.md) | The theft procedure keeps the keys of an unfinished rotation |
| [join-before-resume-readmits-an-undone-join](join-before-resume-readmits-an-undone-join.md) | A join before `resume` makes the certificate of an undone join valid |
| [renewal-keeps-a-forked-checkpoint-of-release-5](renewal-keeps-a-forked-checkpoint-of-release-5.md) | A renewal does not repair a forked reader whose state 0.5.0 saved |
| [repeated-restore-keeps-an-unauthorized-renewal](repeated-restore-keeps-an-unauthorized-renewal.md) | A repeated restore keeps an auditor's certificate from an unauthorized renewal |
| [npz-misspelled-source-beside-id-join](npz-misspelled-source-beside-id-join.md) | A misspelled `source` beside an ID join falls back to `labels` |
| [join-before-resume-readmits-a-lost-join](join-before-resume-readmits-a-lost-join.md) | A join before `resume` readmits the key of a lost join |
| [member-directory-over-a-slow-link](member-directory-over-a-slow-link.md) | A site or operator gets no large directory over a slow link |
| [parallel-directory-copies-delay-a-suspension](parallel-directory-copies-delay-a-suspension.md) | Parallel copies of the directory delay a suspension |
| [removal-during-key-delivery-keeps-stolen-keys](removal-during-key-delivery-keeps-stolen-keys.md) | A coordinator that is removed during `rotate-keys` keeps the new keys |
| [used-invitation-redeemed-before-resume](used-invitation-redeemed-before-resume.md) | A used invitation admits another key before `resume` |
| [idle-profile-of-release-5-finds-no-coordinator](idle-profile-of-release-5-finds-no-coordinator.md) | An idle profile of 0.5.0 does not find replaced coordinators |
| [repeated-restore-reopens-a-renewal](repeated-restore-reopens-a-renewal.md) | A repeated restore reopens a redeemed renewal invitation |
| [forced-retirement-locks-out-storage](forced-retirement-locks-out-storage.md) | `retire-keys --force` stops the exchange if the leader cannot connect to the storage nodes |
| [full-disk-has-no-checkpoint-after-rotation](full-disk-has-no-checkpoint-after-rotation.md) | A full storage node opens no pinned version after a key rotation |
| [coordinator-added-during-rotation](coordinator-added-during-rotation.md) | A coordinator that is added during `rotate-keys` lacks the new keys |
