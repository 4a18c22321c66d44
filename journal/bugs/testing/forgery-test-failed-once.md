# The test of a forging cache failed on a starved machine

**Found by** a test run of 0.5.0, in which `TestReaderDetectsWhatItsCacheForges` failed once.

**How it showed.** It passed 100 of 100 plain runs, and failed 21 of 90 in which the process was paused for 1.1 s at random times.
In 15 a read succeeded, and in 6 the number of forged models was not one.

**Cause.** The test was wrong. A reader leaves a cache that is silent for a second, and reads from the honest storage node.

**Fix.** Each read uses a new client. One that succeeds must have the right rows, and the storage node must have sent the true
response; it is then repeated until the forgery is detected. A cache that stalls on purpose covers that path in every run.

**Test.** The new test passed 90 of 90 runs with the same pauses. It fails if the reader ignores a page's proof.

**Cost.** It takes about 4 s longer.
