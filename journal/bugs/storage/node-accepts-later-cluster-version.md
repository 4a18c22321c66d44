# A storage node ran on the data of a later release

**Found by** a tester of 0.8.0's fixes (a model).

**Symptom.** A storage node of an older release could panic on newer data.

**Cause.** Only coordinators compared the cluster version with their release. The version rises without a silent minority of storage
nodes, and a binary can be downgraded. A saved directory with an unknown field also failed its digest, and so counted as corrupt.

**Fix.** A storage node refuses to open a saved directory of a later cluster version, and exits when it receives one. The digest is now
checked on the stored bytes.

**Cost.** A node that missed an upgrade serves no shard until it is upgraded.

**Remains.** Released binaries do not check. A node that returns from a pause or a partition can copy one page of the catalog before the directory arrives.

**Tests.** `TestNodeRefusesTheDataOfALaterRelease`, `TestNodeStopsWhenTheClusterVersionExceedsItsRelease`.
