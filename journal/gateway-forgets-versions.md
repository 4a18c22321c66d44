# A gateway can make its profile accept a forked pool

**Found by** an independent tester (a model). It is open, and 0.5.0 has it too.

**Symptom.** A profile read version 9. Every node and site was then rolled back to a disk snapshot, and another batch became
version 9. That exceeds the exchange's fault assumptions, but clients promise to refuse the second version. In two runs of two:

- A gateway that had served the first version 9 ended by `SIGHUP`. After a restart, it served the second.
- A gateway ran while `pool pull` read the first version 9. It served the second, which `pool pull` refused. After the
  gateway's clean exit, `pool pull` accepted the second too.

With `SIGTERM`, and with a gateway that started after the pull, every read of the fork was refused.

**Cause.** `pool serve` calls `SaveState` only through `Close`. A client takes the saved checkpoint only in `Open`. `SaveState`
compares only sizes, so it replaces a checkpoint that its own does not extend.

**Tried and undone.** A client verified each version against the state file, and saved a newer one at once, under a file lock. That refused
the fork, but [blocked](shared-profile-blocks-pinned-reads.md), [hung](stalled-profile-hangs-readers.md) and
[delayed](state-lock-timeout-repeats.md) pinned reads. With timeouts and fewer comparisons, it still [hung Python](stalled-profile-hangs-save-state.md)
and [lost a checkpoint](stall-loses-saved-checkpoint.md). Those take only an ordinary fault, so they are worse than this bug.

**Tests.** `TestGatewaySavesAVersionThatItHasServed` and `TestOpenClientDoesNotReplaceTheSavedCheckpointByAFork` are expected to fail.
