# One patient's unsearchable directory refuses a scan fit

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `export/images/7` had mode 644, and held `series=1/0.png`. `site train` refused the scans in `export/*.parquet` without noise, and
trained once the directory was searchable (2 of 2 runs each). It trained before [entries kept their type](unsearchable-parent.md). 0.5.0 refuses.

**Cause.** `hasDataName` takes any unreadable directory named `key=value` for a partition, as the reference states. `isUnrelatedLink` exempts only links.

**Fix.** None yet. The same exemption could apply to directories.

**Test.** `TestUnsearchablePatientDirectoryHoldsNoPartition` is expected to fail.
