# A stalled panel is handed over without its passing scores

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A table had six sites, and one of three storage nodes was down. Two sites each lacked the link to a different one of the
other two. A third site's release stayed pending for 80 s, until the links were repaired, although every validator reached a node.
0.5.0 does the same.

**Cause.** `evaluatePanel` commits passing scores only with a verdict or a failing score. One node must therefore reach a whole quorum.

**Fix.** None yet.

**Test.** `TestNodesThatReachAQuorumOnlyTogetherDecideAPanel` is expected to fail.
