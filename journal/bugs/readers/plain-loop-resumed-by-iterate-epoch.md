# `iterate_epoch` repeats the minibatches of a plain training loop

**Found by** an independent tester (a model), in the fix that keeps evaluations from moving a checkpoint.

**Symptom.** A job ran one epoch with `iterate_epoch`, and 12 steps of the next with a plain loop. After a resume,
`iterate_epoch` yielded all 20 minibatches with no warning. 0.5.0 yields the remaining 8.

**Cause.** A job that evaluates on 12 minibatches between epochs makes the same calls, and must get all 20.

**Still open.** No rule serves both. We kept this one, because 0.5.0's silently skips training rows after an evaluation.
`test_iterate_epoch_resumes_a_plain_training_loop` is expected to fail.
