# The repeat of `remove-node` that a restore asks for fails

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Before `resume`, `remove-node` says to repeat the command afterwards, before shutting the node down. If the
drain has ended by then, the repeat exits with 1 and "is not a node", as for a misspelled name.

**Cause.** `removeNode` checks the name against the directory, which does not list removed nodes.

**Fix.** The leader's status lists the removed storage nodes, and `remove-node` succeeds for those.

**Test.** `TestRepeatOfAFinishedRemoveNodeSucceeds`.
