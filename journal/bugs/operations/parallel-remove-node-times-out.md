# Concurrent `remove-node` commands for a lost zone all timed out

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** Four commands retried for 30 s, and removed no node.

**Cause.** Each waited 2 s for the silent nodes' health while it held a mutex. From the third on, a request reached the mutex with less
than that left of its attempt, and queued again.

**Fix.** Each request surveys the nodes from its arrival, outside the mutex. It takes its ticket's turn meanwhile, because the ticket
would expire during the survey, and the requests would outdate each other. The four commands now take at most 9 s.

**Cost.** A later operator command waits for the survey, which takes 2 s if a node is silent.

**Test.** `TestConcurrentRemovalsOfSilentStorageNodesAllSucceed`.
