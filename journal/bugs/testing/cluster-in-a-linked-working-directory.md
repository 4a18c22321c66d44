# `cluster down` in a linked working directory stops another cluster

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `link` pointed to `real/work`. After `cd link`, `cluster down --dir ../x` stopped the cluster in `x`, and left that
in `real/x` running (2 of 2 runs). After `cd -P link`, it stopped the latter.

**Cause.** `localcluster.Open` uses `filepath.Abs`, which takes the working directory from `$PWD`.

**Fix.** A developer found and [fixed](../files/directories-beside-a-link.md) it independently.

**Test.** `TestClusterDirectoryIsRelativeToTheTargetOfALinkedWorkingDirectory`.
