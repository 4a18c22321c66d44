# An evaluation moved the checkpoint of a training job

Found by an independent tester (a model). The first two symptoms came from
[dataset-resume-regressions](dataset-resume-regressions.md), and the last three were found during this fix.

| Trigger | The resumed job |
|---|---|
| `islice(dataset, 20)` between two `iterate_epoch` calls | Skipped 20,000 rows |
| An evaluation iterator stayed open, and training ended with `break` | Repeated 36,000 rows |
| `next(iter(dataset))` after `load_state_dict` | Skipped 1,000 rows |
| The second trigger, with a plain training loop | Started at the evaluation's step |
| A whole evaluation after `load_state_dict` | Started `iterate_epoch` at step 0 |
| A checkpoint of `copy.copy(dataset)` inside a loop | Had the original's later step |

**Cause.** A checkpoint had one step, so `state_dict()` had to guess which pass was the training.

**Fix.** The job answers that when it resumes. A checkpoint holds a step for `iterate_epoch` and one for plain loops, and
each resumes from its own. No plain pass changes the first. The second becomes 0 once a loader's workers finish the
resumed pass, which was a known issue. A state has an additional key only if the steps differ.

**Rejected.** If `iterate_epoch` owns a single step for good, a later plain training loop has no checkpoints, which it had
in 0.5.0. If it owns the step only from its first call, an evaluation before that skips rows.

**Cost.** A job that saves in a plain loop and resumes with `iterate_epoch` was exact in 0.5.0. Its calls are those of an
evaluation before training, so it now repeats that loop's minibatches, with a warning that names the step to set. After a
plain loop finishes a resume from a state with one step, `iterate_epoch` without `set_epoch` starts at that step, not at 0.

**Still open.** In a job that trains with plain loops, a partial evaluation between them, or one that is open and yielded
last, has the same calls as training, and sets the checkpoint's step.

**Test.** `test_torch_position_model.py` draws 300 seeded sequences of training, evaluations and restarts, and checks a
resume after each operation. `test_torch_position.py` has each trigger. Two of its tests required the resumed `step` after
workers had finished; they now require that `iterate_epoch` resumes there.
