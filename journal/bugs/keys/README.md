# Bugs by root cause: keys and audits

## The audit export was not bound to everything that it reported

A header, a pool ID or a checkpoint was outside the signature.

| Entry | Subject |
|---|---|
| [audit-export-after-new-pool-id](audit-export-after-new-pool-id.md) | After a new pool ID, `audit export --dir` reported authentic parts as unsigned |
| [overlapping-exports-report-a-restore](overlapping-exports-report-a-restore.md) | An overtaken audit export reports a restore |
| [audit-checkpoint-edited-part](audit-checkpoint-edited-part.md) | The audit checkpoint missed an edit that kept a part's size and time |
| [audit-head-pool-id](audit-head-pool-id.md) | An audit export verified under another pool ID |
| [audit-header-edits](audit-header-edits.md) | `audit verify` accepted an edited header |
| [audit-pool-key-after-rotation](audit-pool-key-after-rotation.md) | No `--pool-key` verified an export directory after a rotation |
| [audit-report-omitted-recalls](audit-report-omitted-recalls.md) | `audit report` omitted the export's end, and most recalls |
| [old-checkpoint-hides-recalls](old-checkpoint-hides-recalls.md) | An audit checkpoint of 0.5.0 hides recalls from a generator's row |

## A rotation overlapped another change

Renewals, joins and removals ran between the steps of a rotation.

| Entry | Subject |
|---|---|
| [renewal-blocks-rotation](renewal-blocks-rotation.md) | An unredeemed renewal invitation kept a member from following a key rotation |
| [add-node-retired-profile](add-node-retired-profile.md) | add-node reused a coordinator's profile from before a key rotation |
| [founding-pool-key](founding-pool-key.md) | A new alliance gave every storage node the pool's signing key |
| [lost-rotation-key](lost-rotation-key.md) | Losing the operator's profile ends key rotation |
| [foreign-storage-certificate-follows-rotation](foreign-storage-certificate-follows-rotation.md) | A stolen authority's key for a storage node follows a rotation |
| [old-renewal-blocks-rotation](old-renewal-blocks-rotation.md) | An unredeemed renewal from 0.5.0 locks its member out during the upgrade |
| [full-disk-leaves-a-retired-certificate](full-disk-leaves-a-retired-certificate.md) | A disk that is full during a rotation keeps the old certificate |
| [open-races-with-rotation](open-races-with-rotation.md) | A reader fails to start while another with its profile follows a retirement |
| [stalled-disk-ignores-retirement](stalled-disk-ignores-retirement.md) | A node with a stalled disk ignores a retirement |
| [invitation-reverts-the-pool-key](invitation-reverts-the-pool-key.md) | An invitation from before a new pool ID reverts `pool_key` |
| [retirement-locks-out-old-disk](retirement-locks-out-old-disk.md) | `retire-keys` locks out a coordinator whose profile predates the rotation |
| [unfinished-rotation-keeps-stolen-keys](unfinished-rotation-keeps-stolen-keys.md) | The theft procedure keeps the keys of an unfinished rotation |
| [removal-during-key-delivery-keeps-stolen-keys](removal-during-key-delivery-keeps-stolen-keys.md) | A coordinator that is removed during `rotate-keys` keeps the new keys |
| [forced-retirement-locks-out-storage](forced-retirement-locks-out-storage.md) | `retire-keys --force` stops the exchange if the leader cannot connect to the storage nodes |
| [full-disk-has-no-checkpoint-after-rotation](full-disk-has-no-checkpoint-after-rotation.md) | A full storage node opens no pinned version after a key rotation |
| [coordinator-added-during-rotation](coordinator-added-during-rotation.md) | A coordinator that is added during `rotate-keys` lacks the new keys |

## A revocation did not reach every copy

A key stayed valid in an open request, a stale directory or under a reused name.

| Entry | Subject |
|---|---|
| [storage-name-reuse](storage-name-reuse.md) | A reused storage node name made the removed node's key valid again |
| [forged-directory](forged-directory.md) | One storage node could install a forged directory on the others |
| [renewal-revives-key](renewal-revives-key.md) | A renewal invitation made a revoked key valid again |
| [revoked-key-open-request](revoked-key-open-request.md) | A revoked key acted through a request that it had opened earlier |
| [stalled-disk-suspension](stalled-disk-suspension.md) | A node with a stalled disk kept serving a suspended member |
| [isolated-node-revocation](isolated-node-revocation.md) | An isolated node keeps serving a revoked key |
| [stale-node-refuses-new-key](stale-node-refuses-new-key.md) | A partitioned node refuses a site's new signing key |
| [interrupted-new-key-join](interrupted-new-key-join.md) | An interrupted join with a new key cannot be repeated |
| [corrected-clocks-lock-out-storage-nodes](corrected-clocks-lock-out-storage-nodes.md) | After a clock error of 301 to 364 days, the exchange does not start again |
| [restore-forgets-node-confirmations](restore-forgets-node-confirmations.md) | After a restore during a rotation, `retire-keys` waits for every node |

## Several programs write one profile

A stalled disk or a concurrent writer lost or blocked a newer certificate, directory or checkpoint.

| Entry | Subject |
|---|---|
| [shared-profile-blocks-pinned-reads](shared-profile-blocks-pinned-reads.md) | Another process with its profile makes a gateway's pinned version unreadable |
| [stalled-profile-hangs-readers](stalled-profile-hangs-readers.md) | A stalled disk under a reader's profile hangs its pinned reads |
| [stall-loses-saved-checkpoint](stall-loses-saved-checkpoint.md) | After a stall of its profile, a gateway's clean exit does not save its newest version |
| [stalled-profile-hangs-save-state](stalled-profile-hangs-save-state.md) | A stalled profile hangs Python's `open_version` and the exit of `pool pull` |
| [failed-read-lowers-checkpoint](failed-read-lowers-checkpoint.md) | A gateway that cannot read the state file lowers its profile's saved version |
| [failed-directory-save-not-retried](failed-directory-save-not-retried.md) | A disk that was once full leaves a storage node without its saved directory |
| [older-checkpoint-replaces-unsaved-one](older-checkpoint-replaces-unsaved-one.md) | A full storage node replaces its unsaved checkpoint with an older one |
| [agent-kept-old-profile](agent-kept-old-profile.md) | `site status` was ready while the running site had an old profile |
| [short-command-skips-renewal](short-command-skips-renewal.md) | A short `pool` command does not renew its certificate |
| [earlier-release-renews-in-a-loop](earlier-release-renews-in-a-loop.md) | A member of 0.5.0 with a fast clock renews its certificate in a loop |
| [profile-load-undoes-confirmation](profile-load-undoes-confirmation.md) | Loading a profile could undo another process's saved confirmation |
| [old-key-overwrites-certificate](old-key-overwrites-certificate.md) | A dashboard with the operator's replaced key corrupts the operator's profile |
| [unsaved-key-history-locks-profile](unsaved-key-history-locks-profile.md) | A full disk during a key rotation locks a reader out of its profile |
| [state-lock-timeout-repeats](state-lock-timeout-repeats.md) | One suspended reader delays the others of its profile by several lock timeouts |
| [stale-client-lowers-checkpoint](stale-client-lowers-checkpoint.md) | A client that missed a rotation lowered its profile's saved version |
| [renewal-keeps-a-forked-checkpoint](renewal-keeps-a-forked-checkpoint.md) | A renewal does not repair a reader with a forked key history |
| [renewal-keeps-a-forked-checkpoint-of-release-5](renewal-keeps-a-forked-checkpoint-of-release-5.md) | A renewal does not repair a forked reader whose state 0.5.0 saved |
