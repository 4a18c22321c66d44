# A dataset's position was lost among its iterators and workers

Found by the independent check of 0.5.0 (a model), in the clients.

**Symptoms.** After `load_state_dict`, every pass of a `DataLoader` with workers had 20,000 of 70,000 rows. A plain pass
during `iterate_epoch` was short, and made the next checkpoint repeat 40 minibatches. Persistent workers ignored
`set_epoch`.

**Cause.** One attribute, `step`, was the counter of `iterate_epoch` and the start of every plain pass. A worker cleared
only its own copy.

**Fix.** `position.py` separates the two. `iterate_epoch` reads from its own start, and owns the position once it is
used. Only the first outermost plain pass after a resume skips minibatches. A shared tensor tells persistent workers of
a move, and records the end of the resumed pass ([dataset-resume-regressions](dataset-resume-regressions.md)).

**Rejected.** One shared "finished" flag lets a fast worker end the resume before a slow one starts the same pass. Ending
the resume at a pass's start loses it to `next(iter(loader))`.

**Cost.** Each dataset holds 32 KiB of shared memory.

**Still open.** `state_dict()` cannot follow the workers of a caller's own `DataLoader`, which does not tell its dataset
what the loop has consumed.

**Test.** `clients/python/tests/test_torch_position.py`.
