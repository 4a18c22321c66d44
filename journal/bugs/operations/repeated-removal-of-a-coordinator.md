# The repeat of a coordinator's `remove-node` fails

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The repeat of a finished `remove-node` exits with 1 and "is not a node" for a coordinator (2 of 2 runs). It succeeds
for a storage node.

**Cause.** `removeNode` looks for an unknown name only among the removed storage nodes.

**Fix.** A developer found and [fixed](repeated-remove-node-of-a-coordinator-fails.md) it independently.

**Test.** `TestRepeatOfAFinishedRemovalOfACoordinatorSucceeds`.
