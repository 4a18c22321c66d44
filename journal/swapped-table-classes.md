# Two swapped classes among many passed the table screen

**Found by** a tester (a model). Release 0.5.0 has it too.

**How it showed.** With 8 classes, 6 of 6 batches whose two most common labels were swapped were accepted.

**Cause.** `label_signal` sums the contrasts of all classes, so the intact classes hide the two wrong ones.

**Still open.** `TestTwoSwappedClassesAmongManyFail` is expected to fail.
