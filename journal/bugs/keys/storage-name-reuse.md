# A reused storage node name made the removed node's key valid again

**Found by** the independent check of 0.5.0 (a model), in the operator and storage areas.

**How it showed.** After `remove-node`, `add-node` took the same name for another host. The removed profile could then
read files and shards again.

**Cause.** Nodes are authorized by name, and the ledger deleted a removed node's member record without a trace.

**Fix.** From cluster version 4, the ledger keeps each removed storage node's name, and refuses it for every role.

**Limit.** The ledger has no record of the names that were removed earlier: their events may be sealed, and a command
cannot read a tile. A key rotation with `retire-keys` invalidates those nodes' certificates, and is an upgrade step.

**Tests.** `TestStorageNodeNamesAreNotReused`, `TestAddNodeRefusesAUsedName`.
