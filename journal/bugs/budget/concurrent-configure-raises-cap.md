# Concurrent `site configure` commands lost a confirmed limit

**Found by.** The independent check of 0.5.0 (a model), in the site area.

**Symptom.** `--epsilon-cap 4` and `--delta-cap 1e-8` both exited 0, but one limit was back at its old value in up to 17
of 50 rounds.

**Cause.** Each command read the omitted limit outside the lock, and wrote both.

**Fix.** `SetCap` takes only the given limits, and merges them under the lock.

**Test.** `TestConcurrentConfigureCommandsKeepBothLimits`.
