# A stalled panel is handed over without its passing scores

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A table had six sites, and one of three storage nodes was down. Two sites each lacked the link to a different one of the
other two. A third site's release stayed pending for 80 s, until the links were repaired, although every validator reached a node.
0.5.0 does the same.

**Cause.** `evaluatePanel` committed passing scores only with a verdict or a failing score. One node therefore had to reach a whole quorum.

**Fix.** A node commits its scores once the panel has been stalled for 2 s with no new score (`commitStalledScores`). The ledger already
decides on the union of all nodes' scores, so no ledger rule or format changes. A commit at the start of a stall would be too early: with
six sites there is no spare, and every answer that misses its timeout, which can be 30 ms, stalls the panel.

**Cost.** A panel that stalls for less than 2 s costs nothing. A longer stall costs one command from each node that has received a score,
and another only after a further validator answers that node. The command records that the whole roster was invited. A node that resumes
the panel later therefore invites all of it, and needs the quorum for that number, such as 10 instead of 6 at 60 sites.

**Tests.** `TestNodesThatReachAQuorumOnlyTogetherDecideAPanel`, `TestStalledPanelCommitsOnlyAfterNewScores` and
`TestLateValidatorWithoutASpareCausesNoExtraCommit`.
