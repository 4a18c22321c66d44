# A planted panel bug was no longer caught

**Found by** `make check-panel-bugs`, which caught 13 of 14.

**Cause.** "Stream outlives a suspension" removes the score stream's own authorization. Since 0.6.0 the router also closes the
connections of a suspended member, so the stream still ended.

**Fix.** The planted bug removes both safeguards. No test shows the stream's own check alone.

**Test.** `TestPlantedBugsAreCaught` in `internal/storage/panels`, in which `TestSuspensionClosesAnOpenStream` fails again.
