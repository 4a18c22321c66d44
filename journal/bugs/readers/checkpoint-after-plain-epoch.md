# A checkpoint after a plain loop's epoch repeated that epoch

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** A job that was preempted once in each epoch never left epoch 0. Two relatives: `StatefulDataLoader.state_dict()` before
`set_epoch` silently kept the old epoch's order, and a sample after a checkpoint at the last step raised a bare `StopIteration`, and
used up the resume.

**Cause.** A finished pass was saved as step 0. And a pass took its epoch when it was created, which that `state_dict` does early.

**Fix.** If `set_epoch` preceded the whole pass, the checkpoint says so. `set_epoch` of that epoch then gives an empty pass. A pass without
`set_epoch` could be a repeat or the next epoch, so it yields one sample, and then raises `PositionError`. An unread pass follows `set_epoch`. Workers
have read ahead by then, so they raise.

**Rejected.** Saving the step count instead: the usual sample before the loop would then find no minibatch.

**Limits.** Workers raise only after the minibatches that they had read ahead, and not at all if those are the whole epoch. A whole evaluation between
`set_epoch` and a checkpoint makes the same calls as training.

**Tests.** `test_checkpoint_after_a_plain_epoch_does_not_repeat_it` and the three after it. The seeded model of a job caught a
first version, which kept the resumed step in such a checkpoint.

**A race in the first fix.** A worker noted the loop's epoch when its pass started. A caller's generator can start the pass after `set_epoch`,
and the worker then read its old epoch without an error. It now compares with the epoch of its copy
(`test_worker_that_starts_its_pass_after_set_epoch_refuses_the_old_epoch`).
