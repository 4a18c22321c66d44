# Revoking a stolen key

## Problem

Servers authorized a certificate by its name. The help text showed `suspend --lift --reason 'host rebuilt'`,
which also readmitted any copy of the old profile, and `invite --new-key` replaced only the signing key.
The copy could renew itself forever, read the pool, and register charges, which need no signature and are
never refunded. The only safe course was a new name, with a new cap.

## Options

| Option | Outcome |
|---|---|
| A list of revoked serial numbers | The ledger does not record renewals, so it cannot list the thief's certificate. |
| Refuse certificates issued before a time | Depends on clocks, and certificates are backdated by a day. |
| Bind every member to its key | Changes the effect of stored `join` commands, which replicas replay. |
| **Bind a member once its key is replaced** | Existing ledgers and audit trails keep their bytes. |

## Details

- `replace-key` is a new command and endpoint. An earlier release would ignore a new field of `invite`, and
  diverge silently; it stops on an unknown command.
- It applies to a suspended member, so there is no moment at which the stolen key works again.
- A site usually rejoins in its restored directory, where `join` reused the key on disk, the stolen one. It now
  writes a second key, and replaces the first only after the exchange has issued a certificate. Replacing it
  first would let a repeated `join` destroy the accepted key.
- A ledger backup may predate the revocation. Storage nodes notice the changed key, and `resume` suspends
  the member, as it does for a lost suspension.

The authority's own key could not be rotated then; [now it can](key-rotation.md).

## A node that reaches no leader

Only the leader served the directory, but storage nodes copied versions from each other. A node cut off from the
leader therefore served a revoked key even the batches published after the revocation. In a test, it still
answered a minute after a peer that knew had returned.

| Option | Outcome |
|---|---|
| A lease: refuse everyone some time after the last contact | Ends pinned reads in a coordinator outage, and depends on clocks. |
| Short-lived certificates | The same two faults |
| Confirm each caller with a majority of storage nodes | A round trip for each connection, and a cache stops working when its hospital is offline. |
| Honest clients carry the newest signed directory | A new signed format in both clients, and the thief carries none. |
| **Without a leader, copy the highest revision from any coordinator or storage node** | One endpoint and about 60 lines. No traffic while the leader answers. |

Every copy is committed state and revisions only grow, also across a restore, so no quorum is needed. A node
starts copying after 3 s of silence, and before its first request after a restart. Caches copy but are not asked,
because hospitals run them. Timeouts affect only how soon a node learns.

A node that reaches nobody who knows still answers the key. It cannot tell that from an outage, in which it must serve.
