# A delayed copy of a refused `resume` disables `--checkpoint`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Every storage disk was rolled back by one version, and the ledger was restored. `resume` was refused because a storage
node was down, but a proxy delayed its first attempt until that node ran. `resume --checkpoint`, with a reader's version 8, then
exited with 0 at version 7. Version 8 got another batch under the same pool ID (2 of 2 runs). Without the delay, the command refused.

**Cause.** `resume` was not an [ordered route](../operations/delayed-operator-commands.md), so the copy ended the restore. `resumeExchange` checked
checkpoints only while the ledger was restoring, and otherwise reported success without reading them.

**Fix.** `resume` is ordered, and its refusal commits a fence. The commands of its catch-up carry no order, because the first
would use up the request ID. During the replay of the archives no fence can be committed, but no attempt can have a revision either.
After the end of a restore, `resume` refuses a checkpoint that the pool log lacks. The exception is `--allow-new-pool-id` with a
checkpoint of an earlier pool ID, which repeats the command that changed the ID.

**Cost.** One more attempt, with its comparison of the storage nodes, and a log entry for a refusal.

**Limit.** Below cluster version 4, and with the program of 0.5.0, `resume` is unordered. The checkpoints are checked there too.

**Tests.** `TestDelayedCopyOfARefusedResumeKeepsTheRestore`, `TestResumeRefusesALostCheckpointAfterTheRestoreHasEnded`,
`TestRepeatedResumeAcceptsTheCheckpointThatChangedThePoolID`.
`TestDelayedCopyOfARefusedResumeKeepsTheRestoreBelowClusterVersion4` is expected to fail.
