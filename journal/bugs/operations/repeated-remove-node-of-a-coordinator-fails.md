# The repeat of a coordinator's `remove-node` fails

**Found by** a developer of 0.6.0 (a model).

**Symptom.** `remove-node` of a coordinator that was already removed failed with "is not a node".

**Cause.** `removeNode` [looked only for removed storage nodes](repeated-remove-node-fails.md).

**Fix.** It sends `RemoveCoordinator` for any other unknown name. The leader already accepted that call for a removed
coordinator, and refused it for a name that it never had.

**Cost.** One more call before an unknown name is refused.

**Test.** `TestRepeatOfAFinishedCoordinatorRemovalSucceeds`.
