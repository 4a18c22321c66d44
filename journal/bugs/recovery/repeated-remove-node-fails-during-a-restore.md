# A repeated `remove-node` fails during a restore

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Between a restore's replay and `resume`, `remove-node` of a storage node that was already removed exits with
status 1, and says that the name is not a node (2 of 2 runs). After `resume` it succeeds. It also succeeded before
[unknown names were refused at once](remove-node-asks-for-another-restore.md).

**Cause.** `removeNode` skipped `GetStatus`, which lists the removed storage nodes, during the whole restore. The leader refuses
that call only until the replay ends.

**Fix.** During a restore, `removeNode` tries that call for 5 s. Without an answer, it says that the name is not a node.

**Cost.** Until the replay ends, an unknown name is refused after 5 s, and so is that of a node whose removal had finished.

**Test.** `TestRepeatOfAFinishedRemoveNodeSucceedsBeforeResume`.
