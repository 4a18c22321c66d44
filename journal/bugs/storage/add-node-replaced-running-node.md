# `add-node` with a running storage node's name dropped that node

**Found by** the independent check of 0.5.0 (a model), in the recovery area.

**How it showed.** `add-node --name storage-1` with a new address succeeded. The running node left at once, without a
drain, and one more failed disk lost seven accepted batches.

**Cause.** The ledger took a known name for a change of address, with no new epoch, while the command issued a new, empty
profile for it. No document offered a change of address.

**Fix.** From cluster version 4, the ledger refuses a name that a storage node has, unless the request repeats its
addition. The command applies the same rule before it issues a profile, which also covers a cluster that is still being
upgraded. We first meant to let a draining node be added back at its own address. That was dropped: an operator who
rebuilds a stolen host during the drain would keep the thief's certificate valid.

**Cost.** A storage node's address can change only by replacing the node, and a removal cannot be taken back.

**Tests.** `TestStorageNodeNamesAreNotReused`, `TestAddNodeRefusesAUsedName`.
