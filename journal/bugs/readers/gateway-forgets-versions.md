# A gateway can make its profile accept a forked pool

**Found by** an independent tester (a model). 0.5.0 has it too. It is fixed, except for the windows below. [A later design](../../saved-version.md) replaced this fix.

**Symptom.** A profile read version 9. Every node and site was then rolled back to a disk snapshot, and another batch became
version 9. That exceeds the exchange's fault assumptions, but clients promise to refuse the second version. In two runs of two:

- A gateway that had served the first version 9 ended by `SIGHUP`. After a restart, it served the second.
- A gateway ran while `pool pull` read the first version 9. It served the second, which `pool pull` refused. After the
  gateway's clean exit, `pool pull` accepted the second too.

With `SIGTERM`, and with a gateway that started after the pull, every read of the fork was refused.

**Cause.** `pool serve` called `SaveState` only through `Close`. A client took the saved checkpoint only in `Open`. `SaveState`
compared only sizes, so it replaced a checkpoint that its own did not extend.

**Tried and undone.** A client verified each version against the state file, and saved a newer one at once, under a file lock. That refused
the fork, but [blocked](../keys/shared-profile-blocks-pinned-reads.md), [hung](../keys/stalled-profile-hangs-readers.md) and
[delayed](../keys/state-lock-timeout-repeats.md) pinned reads. With timeouts and fewer comparisons, it still [hung Python](../keys/stalled-profile-hangs-save-state.md)
and [lost a checkpoint](../keys/stall-loses-saved-checkpoint.md). Those take only an ordinary fault, so they are worse than this bug.

**Fix.** It takes no lock, and adds only comparisons in memory to the Go client's reads.

- `SaveState` replaces a checkpoint only if its own is proven to extend it. For another process's older version, it asks a node for the
  proof, and then reads the file again. It also keeps a checkpoint of an unknown key, and a newer directory.
- Every second, one goroutine of the gateway saves its newer version, or proves the file's consistent with its own.
- The gateway verifies the latest version, and any from the file's onward, against the file's. It verifies earlier ones against its own,
  so they need no node with the file's.
- If a comparison finds two signed root hashes for one version, the client opens no further version. An invalid proof alone does not
  suffice, because a cache can forge it.

**Cost.** The gateway reads the state file every second, and writes it at most that often. After another process has saved an older version,
`SaveState` waits up to 2 s for a proof, and so do `Close` and Python's `open_version`, which call it. Without a proof, the profile keeps
the older version.

**Windows that remain.**

- A killed gateway forgets the versions of its last second, and a running one takes a second to learn another process's. A stalled disk or
  unreachable nodes prolong both.
- Other clients compare with the file only in `Open` and `SaveState`.
- An open client accepts a forked version between its own and the saved one, because that node looks like one that lags. It does not save it.
- Views that are already open stay readable after a fork is proven. The gateway caches each for a minute.
- A save between another process's last read and its rename is lost. The gateway now writes more often, so it is more often that process.

**Tests.** `TestGatewaySavesAVersionThatItHasServed`, `TestStalledSynchronizationDelaysNoReadAndLosesNoVersion`, and
`TestOpenClientDoesNotReplaceTheSavedCheckpointByAFork` with the others in `client/state_fork_test.go`.
`TestGatewaySavesAVersionBeforeItServesIt` and `TestOpenClientRefusesAForkOfAJustSavedCheckpoint` require a read to wait for the file,
and are expected to fail.
