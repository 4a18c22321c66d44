# `remove-node` asks for another restore

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `resume` named a silent storage node that only the coordinator's profile listed. `remove-node` of that name
waited 30 s, and then told the operator to stop every coordinator and run `restore` (3 of 3 runs). It succeeded for a node of
the backup. Release 0.5.0 says at once that the name is not a node.

**Cause.** For an unknown name, `removeNode` calls `GetStatus` to learn whether it was already removed. A restore refuses
that call while it waits for archives. After the retries, `removeNode` returns that call's error, which can come from a
coordinator with an empty disk.

**Fix.** During a restore, `removeNode` refuses an unknown name if that call
[does not succeed within 5 s](repeated-remove-node-fails-during-a-restore.md).

**Test.** `TestRemoveNodeNamesAnUnknownNodeWhileARestoreWaits`.
