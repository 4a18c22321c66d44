# One suspended reader delays the others of its profile by several lock timeouts

**Found by** an independent tester (a model). It was an unreleased regression: 0.5.0 takes no lock.

**Symptom.** 300 Go readers shared a profile while sites published. One was suspended for 16 s while it held `reader-state.lock`. In two
runs of two, the 99th percentile of opening a pinned view rose to about 5 s, and some opens warned that "a recent recall may not be reported",
although every node ran. It was 0.17 s, without a warning, if the suspended reader held no lock. No read failed.

The saved version also fell, by up to 10, in three of four runs with a suspension of 3 or 16 s.

**Cause.** `advanceStoredTree` repeats `writeState` whenever another process has saved an older version meanwhile, and each repeat
waits for `stateLockTimeout` again. The waits use up the `optionalCallTimeout` of the recall check.

**Fix.** [The change that caused it](../readers/gateway-forgets-versions.md) was undone.

**Test.** It depended on that code, and was removed with it.
