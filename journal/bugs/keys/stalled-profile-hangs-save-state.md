# A stalled profile hangs Python's `open_version` and the exit of `pool pull`

**Found by** an independent tester (a model). It was an unreleased regression: 0.5.0 does not wait if it has nothing to save.

**Symptom.** A profile held the latest version, and its file system was frozen. In two runs of two, Python's `open_version` for that
version did not return in 45 s, and `pool pull --version` wrote its 7 files but did not exit. Both finished when the disk recovered.
Without the stall, and with 0.5.0 during it, both took under 1 s.

**Cause.** The Python bridge and `Close` call `SaveState`, which does not use `accessStateFile`, and so has no timeout. `writeState` opens
`reader-state.lock` with `O_CREATE` before it knows whether the state has changed. That call blocks on a frozen file system.

**Fix.** [The change that caused it](../readers/gateway-forgets-versions.md) was undone.

**Test.** It depended on that code, and was removed with it.
