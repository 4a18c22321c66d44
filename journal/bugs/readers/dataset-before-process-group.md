# A dataset from before the process group gave every rank the same rows

**Found by** a tester of 0.8.0 (a model).

**How it showed.** Under `torchrun`, both ranks read all rows in the same order.

**Cause.** The dataset took rank 0 of 1 when it was created, and never looked again.

**Fix.** Unless it was given a rank or a world size, it refuses to be read or pickled in a larger group.

**Rejected.** Reading `RANK` and `WORLD_SIZE`: a job that never creates a group would silently lose rows.

**Test.** `test_dataset_from_before_the_process_group_is_refused`.
