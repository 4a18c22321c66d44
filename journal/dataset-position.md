# A dataset's position: right, or an error

**Problem.** `PoolDataset` guessed from the calls whether a plain pass was training or evaluation. Four rounds of fixes
([1](bugs/readers/dataset-position.md), [2](bugs/readers/dataset-resume-regressions.md),
[3](bugs/readers/dataset-checkpoint-steps.md), [4](bugs/readers/dataset-evaluation-in-loader.md)) left six tests that were
expected to fail, each a silent repeat or omission. And `set_epoch` after `load_state_dict` read 20 minibatches where 5 remained.

| Option | Result |
|---|---|
| Apply a loaded position only in `iterate_epoch`, and raise on any plain pass | The simplest. It breaks the documented plain loop and the usual `DataLoader` loop, which were right. Not built. |
| No exception for `next(iter(dataset))` | A look at one minibatch before training would raise. Not built. |
| The first pass takes the position, and each ambiguous state raises | Chosen |

**What went.** The workers' vote on a pass's start with its busy wait, the search for live worker processes, and the choice of
the "likelier" loop. A worker now claims one row of shared memory. `position.py` is no shorter, because it gained
`StatefulDataLoader`.

**Wrong guesses,** all found by tests against torchdata 0.11 and by the seeded model of a job:

- "Dataset state suffices." The loader loads lazily, after the loop's `set_epoch`, so the checkpoint of a finished epoch put
  the dataset back into it. The iterator's own state now undoes that load.
- "A worker is in a pass when it is asked for its state." A caller's generator starts its pass only at the first request, so a
  checkpoint just after a resume lost a worker's minibatch.
- "A mismatch of the epochs can be an error." With `snapshot_every_n_steps`, the loader replays the end of a finished epoch and
  discards it. It is a warning.
- "The pass that started last is the position," and "a pass that yielded its last minibatch has ended." Both repeated an epoch.

**Limits.** Each pair below makes the same calls, so no rule separates them.

- A loader that drops a resumed pass after its workers have read to the end, and one that consumed it.
- A lone partial evaluation after `set_epoch`, and training. The checkpoint marks a plain step, so `iterate_epoch` refuses it.
- An evaluation iterator that stays open around a whole training pass, and training around a whole evaluation.
- A sample, and a loop that trained on one minibatch.
