# A sample minibatch or an evaluation lost a dataset's resume

Found by a tester (a model). All but the last symptom came from the fix of [dataset-position](dataset-position.md).

| Symptom | Cause |
|---|---|
| After one minibatch or a pass from a loader with workers, `iterate_epoch` started at step 0. | One worker's prefetch of its last minibatch cleared `step`. |
| With equal seeds, the next pass had missing and doubled minibatches. | The seed identified a pass, and each worker chose its own start. |
| After `iterate_epoch`, a checkpoint in a plain loop had step 0. | The finished `iterate_epoch` still owned the position. |
| An iterator that was kept after one `next` made the resumed pass whole (found during this fix). | It counted as an enclosing loop. |
| A loop that stopped at the last minibatch got a short second pass. | Only exhaustion ended the resume. |

**Fix.** Workers never change `step`. The resumed pass ends at the epoch's last minibatch. A count of forks and pickles
identifies a loader, and all workers of a pass resume if any of them does. A loop encloses others only from its second
minibatch.

**Rejected.** A barrier between workers can deadlock when a wrapper restarts the dataset inside each worker.

**Still open.** A dataset cannot see what its caller consumes. If an abandoned loader has prefetched the last minibatch,
the next plain pass is whole. An evaluation right after the first minibatch of a resumed plain loop looks like training
after a sample, so it is short.
`iterate_epoch` has none of these limits.

**Test.** `clients/python/tests/test_torch_position.py`.
