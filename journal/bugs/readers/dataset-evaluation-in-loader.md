# An evaluation inside a resumed loader was short

Found by an independent tester (a model). Release 0.5.0 has it too.

**Symptom.** A job resumed at step 40 of 60 and trained from a `DataLoader` with workers. A loop over the dataset at step
45 had 20,000 of 60,000 rows.

**Cause.** The parent process had no open loop, so it took the evaluation for the resumed pass.

**Fix.** A worker records its process ID with each minibatch of the resumed pass. While such a worker runs, a loop in the
parent is whole and moves nothing.

**Rejected.** A threshold on the workers' progress depends on `prefetch_factor`, which a dataset cannot see, and on timing,
so ranks could disagree.

**Cost.** Each dataset holds 56 KiB of shared memory, up from 32. A job that takes a sample from workers that stay alive,
and then trains with a loop over the dataset itself, repeats the epoch's first minibatches. Its checkpoints keep the
resumed step until the resume ends or `set_epoch` is called.

**Still open.** An evaluation through a second set of workers is short. It has the same calls as training after a sample
whose iterator is kept.

**Test.** `test_evaluation_inside_a_resumed_loader_is_whole`, in `clients/python/tests/test_torch_position.py`.
