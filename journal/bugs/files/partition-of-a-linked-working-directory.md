# A linked working directory hides its Hive partitions

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `current` was linked to `export/sepsis=1/year=2024`. After `cd current`, the files of `--input ..` lacked the field `sepsis`,
and `site check` and `site train` refused the export. After `cd -P current`, they read it. 0.5.0 refuses it too.

**Cause.** `listPartitionFields` uses `filepath.Abs`, which takes the working directory from `$PWD`.

**Fix.** `listPartitionFields` also parses the path from the kernel's working directory. It uses `$PWD` only if that leads to the same directory
and gives at least as many fields. The kernel's path alone would lose the field of a link that is itself named `sex=F`.

A link inside `--input` still counts by its own name, so `--input current` has no partition fields.

**Test.** `TestLinkedWorkingDirectoryKeepsItsPartitions`, `TestLinkNamedAsAPartitionKeepsItsField`.
