# A delayed copy of a refused `resume` disables `--checkpoint`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Every storage disk was rolled back by one version, and the ledger was restored. `resume` was refused because a storage
node was down, but a proxy delayed its first attempt until that node ran. `resume --checkpoint`, with a reader's version 8, then
exited with 0 at version 7. Version 8 got another batch under the same pool ID (2 of 2 runs). Without the delay, the command refused.

**Cause.** `resume` is not an [ordered route](delayed-operator-commands.md), so the copy ends the restore. `resumeExchange` checks
checkpoints only while the ledger is restoring, and otherwise reports success without reading them.

**Fix.** None yet.

**Test.** `TestResumeRefusesALostCheckpointAfterADelayedCopyOfARefusedResume` is expected to fail.
