# A lakehouse table is read if an ancestor of the working directory is unsearchable

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Another user ran `site check` and `site train` below a directory of root's with mode 700. Both exited with 0 for `--input .` in a
Delta table's partition or an Iceberg table's `data`, and for a relative link to a partition (2 of 2 runs each). The log was readable by a
relative path. With a searchable ancestor, both refuse the table. 0.5.0 reads it too. Until [relative directories were
read there](unsearchable-ancestor.md), 0.6.0 refused these inputs for another reason, but read `*.parquet`.

**Cause.** `listParentDirectories` names the parents of the working directory, and of a link's target, only by absolute paths. Those pass
through the ancestor, so `checkNotVersioned` finds no entry.

**Fix.** None yet. The search could also follow the relative path of a link's target, and `..` while that is searchable.

**Test.** `TestTableBelowAnUnsearchableAncestorIsRefused` is expected to fail.
