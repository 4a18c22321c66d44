# The networked process could read exact statistics

**Found by.** The maintainer's review, as a stated limit.

**Symptom.** The quality reports are in `private-reports/` of the directory that `site run` uses.

**Cause.** The systemd unit gave the process the whole site directory.

**Fix.** The site's unit creates that subdirectory and makes it inaccessible. systemd's `namespace.c` gives
`InaccessiblePaths=` priority over the mount of `StateDirectory=`; the unit was not run. Without the unit, and in
backups, the reports remain readable.

**Rejected.** Another default path: `site train` and `site run` have one user, so only a sandbox separates them wherever
the files are.

**Test.** `TestSystemdUnitHidesTheReports`. `TestReportsAreOutsideTheDirectoryOfTheNetworkedProcess` is expected to
fail.
