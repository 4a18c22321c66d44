# A delayed change of nodes takes effect after a later command that the program refused

**Found by** an independent tester of the core (a model).

**How it showed.** A proxy delayed an attempt of `add-node` for a storage node, and the command ended with `outcome_unknown`.
`remove-node` then said that the name "is not a node". The attempt arrived, the node became a member, and `alliance status` failed.
A delayed `remove-node` likewise removed a storage node after a refused `add-node` of its name. The exchange reference says that
running the next command ends the earlier attempt. A command that the ledger refused did end it.

**Cause.** `removeNode` and `addNode` in `cmd/cirrus/alliance_nodes.go` refuse from the directory. They send no ordered request,
so the order revision stays.

**Open.** `TestRefusedRemoveNodeEndsADelayedAddNode` is expected to fail.
