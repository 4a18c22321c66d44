# One half-connected coordinator made the status advise `restore` instead of `declare-lost`

**Found by** a tester of 0.8.0's fixes (a model). 0.7.0 has it too.

**How it showed.** After a power cut, one storage node stayed down, and one coordinator could not dial the storage nodes. The status
said that none of them answered, and advised `restore`. `declare-lost` of the one node resumed the exchange.

**Cause.** `describeMissingLeader` printed the longest explanation, and the coordinator that hears the fewest nodes lists the most
names. Every other command printed the explanation of whichever coordinator it had asked last.

**Fix.** A refusal says whether its cause is more than a missing quorum (`is_conclusive`), and how many nodes answer the coordinator
(`answer_count`). The status and `retryAtLeader` prefer a conclusive one, and then the most answers. A coordinator of 0.7.0 sends
neither field, so an upgraded one's explanation wins.

**Rejected.** The most common explanation fails with two half-connected coordinators. The quorum alone would prefer a `declare-lost`
that names a running node as often as the right one.

**Tests.** `TestBestInformedCoordinatorExplainsTheMissingLeader`, `TestFailedCallGivesTheBestInformedExplanation`,
`TestObstacleIsConclusiveOnlyWithAQuorum`.
