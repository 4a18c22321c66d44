# `remove-node` advises recalls although the leaving holder answers the operator

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Three storage nodes were added to a sole one. A firewall reset the connections between them and the old node, in both
directions. `alliance status` reached the old node, and listed it as disconnected. Its `remove-node` advised recalling all 14 batches,
and then said "can be shut down". With the node erased, a pinned version was unreadable (2 of 2 runs).
Release 0.5.0 waited, and finished once the links returned after 30 s (2 of 2 runs).

One broken link is enough if the two other added nodes run 0.5.0. Then 1 and 4 batches were recalled (2 of 4 runs).

**Cause.** `HasBrokenLink` uses only the storage nodes' heartbeats, and reads the missing `reachable_nodes` of 0.5.0 as reaching no node.
`checkLostBatches` and the status repeat `lost_batches` without asking whether the leaving node answers.

**Fix.** While a leaving node answers the operator but not the reporting node, `remove-node` and `alliance status` name that link and advise
no recall.

**Cost.** One more round of status calls before `remove-node` reports a lost batch. A node that nobody reaches still looks destroyed.

**Test.** `TestNoRecallIsAdvisedWhileTheLeavingHolderAnswersTheOperator`.
