# A delayed change of nodes takes effect after a later command that the program refused

**Found by** an independent tester of the core (a model).

**How it showed.** A proxy delayed an attempt of `add-node` for a storage node, and the command ended with `outcome_unknown`.
`remove-node` then said that the name "is not a node". The attempt arrived, the node became a member, and `alliance status` failed.
A delayed `remove-node` likewise removed a storage node after a refused `add-node` of its name. The exchange reference says that
running the next command ends the earlier attempt. A command that the ledger refused did end it.

**Cause.** `removeNode` and `addNode` in `cmd/cirrus/alliance_nodes.go` refused from the directory. They sent no ordered request,
so the order revision stayed.

**Fix.** Before such a refusal, `getCheckedDirectory` sends an empty change of the storage nodes, which only advances the order
revision. It then reads the directory and decides again, because the attempt may have arrived meanwhile. No ledger rule changed.

**Cost.** From cluster version 4 on, a refused command makes one ordered request and a second read.

**Limit.** A command that fails on its arguments or on local files still sends no ordered request, and ends no attempt.

**Tests.** `TestRefusedRemoveNodeEndsADelayedAddNode`, `TestRefusedAddNodeEndsADelayedRemoveNode`.
