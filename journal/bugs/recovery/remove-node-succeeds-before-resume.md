# `remove-node` succeeds for a running node before `resume`

**Found by** two independent testers of 0.6.0 (models).

**Symptom.** Between a restore and `resume`, the sole storage node was replaced, and erased once `remove-node` exited 0. Its 7 accepted
batches were then unreadable (2 of 2 runs). The printed message said to repeat the command, but the script read only the exit status.

**Cause.** No drain starts before `resume`, and the command returned success there, so that a node which is gone can be removed.

**Fix.** The command still records the removal, but exits 1 if the node answers. A first attempt only changed the guide; a tester
showed that the guide had been right.

**Cost.** Before `resume`, removing a dead node takes 4 s longer. A running node that the operator cannot reach, or that answers
with an error, still gets status 0, with the advice to repeat the command.

**Tests.** `TestRemovalOfARunningNodeFailsUntilTheRestoreIsResumed`, and `TestRemoveNodeReturnsDuringARestore` for a dead node.
