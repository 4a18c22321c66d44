# `site stop-egress` hung while the mirror's disk did not answer

**Found by.** The independent check of 0.5.0 (a model), in the privacy area.

**Symptom.** The command had not returned after 45 s, and about 5 connections were open.

**Cause.** The session waited for its tasks before it closed the client, and a file operation cannot be canceled.

**Fix.** The session closes its connections first, and waits for no task. Sessions share the lock on charges, because a
task can now outlive its session. At exit, the agent waits at most 10 s for tasks.

**Test.** `TestStopEgressDoesNotWaitForAHungMirror`.
