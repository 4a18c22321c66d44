# A Delta table's linked partition is read through a second link or as the working directory

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `table/year=2024` was a link to another volume. `site check` and `site train` refused that path. They read its files, and exited
with 0, through `latest`, a link to it, and with `--input .` after `cd table/year=2024` (2 of 2 runs each). 0.5.0 reads the first, and refuses the second.

**Cause.** `listParentDirectories` sees only the final target of a chain of links, and ignores `$PWD`.

**Fix.** None yet. It could follow one link at a time, and search above `$PWD` if that leads to the same file, as `listPartitionFields` does.

**Test.** `TestDeltaTableBehindALinkedPartitionIsRefused` is expected to fail.
