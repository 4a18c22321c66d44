# `remove-node` could leave the storage nodes without a reachable majority

**Found by** the independent check of 0.5.0 (a model), in the operator and storage areas.

**How it showed.** With two of five storage nodes down, removing a running one was committed. Publishing stopped, and
the command never returned.

**Cause.** Only the removal of a coordinator had the check that the guide promises.

**Fix.** The leader asks every storage node for its status. It refuses to remove one that answers unless most of the
others do, and names those that do not. A silent node can always be removed, since that is how an operator regains a
majority. Removals are serialized, so that two do not each count on the other's node.

**Cost.** A removal takes up to 2 s longer while a node hangs.

**Test.** `TestRemovalMustLeaveAReachableMajority`.
