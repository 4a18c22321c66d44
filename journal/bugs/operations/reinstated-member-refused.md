# A partitioned node refused a reinstated member as suspended

The independent check of 0.5.0 (a model) found this in its history area. The node had missed `suspend --lift`, and its `forbidden`
was final for the client.

**Cause.** A known suspension was taken as evidence even if the directory could not be refreshed.

**Fix.** Without a refresh, the node answers `unavailable`. It still serves nothing, and the client tries another node.

**Cost.** While there is no leader, a suspended member waits for its timeout instead of learning the cause.

**Test.** `TestSuspensionIsFinalOnlyIfTheLeaderConfirmsIt`.
