# A gateway can make its profile accept a forked pool

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** A profile read version 9. Every node and site was then rolled back to a disk snapshot, and another batch became
version 9. That exceeds the exchange's fault assumptions, but clients promise to refuse the second version. In two runs of two:

- A gateway that had served the first version 9 ended by `SIGHUP`. After a restart, it served the second.
- A gateway ran while `pool pull` read the first version 9. It served the second, which `pool pull` refused. After the
  gateway's clean exit, `pool pull` accepted the second too.

With `SIGTERM`, and with a gateway that started after the pull, every read of the fork was refused.

**Cause.** `pool serve` called `SaveState` only through `Close`. A client took the saved checkpoint only in `Open`. `SaveState`
compared only sizes, so it replaced a checkpoint that its own did not extend.

**Fix.** Before a client returns a newer version, `acceptTree` verifies it against the state file and against the client's newest version, as
both are after the response. It asks a storage node for any proof that it lacks, and saves a newer version at once. Under
`reader-state.lock`, a write replaces only the checkpoint that the new one is proven to extend.

**Cost.** Each newer version takes a read, a write with two syncs, and one more call if another
process or goroutine has advanced the profile. A suspended holder of the lock delays each by up to 1 s.
The first fix [blocked](shared-profile-blocks-pinned-reads.md), [hung](stalled-profile-hangs-readers.md) and [delayed](state-lock-timeout-repeats.md) pinned reads.

**Limits.** A profile that is stalled or cannot be written protects only the running process, as before. A writer proceeds without the lock after 1 s,
or if the file system has none, so the slower of two writers can then leave its older checkpoint. Release 0.5.0 takes no lock.

**Tests.** `TestGatewaySavesAVersionThatItHasServed`, `TestOpenClientDoesNotReplaceTheSavedCheckpointByAFork`,
`TestOpenClientRefusesAForkOfAStoredVersionOfAnySize`, `TestConcurrentClientsOfOneProfileSaveTheNewestVersion`,
`TestClientRequestsAProofOnlyForAnotherClientsVersion`, `TestCloseSavesAVersionAfterAFailedWrite`.
`TestCloseKeepsANewerCheckpointOfAnotherClient` accepted version 2 without a proof against the other client's version 1. It now
supplies that proof, and has the same assertion.
