# `site stop-egress` reported success while the site published

**Found by.** The independent check of 0.5.0 (a model), in the site area.

**Symptom.** Run in another network namespace than `site run`, or after a backup was copied over the running site, the
command exited 0, and 10 more batches were accepted in 10 s.

**Cause.** The agent read the mode only on a control call, and the command took an unreachable control port to mean that
no agent ran.

**Fix.** Every process with a connection has an `exchangeclient.Guard`. It holds a shared lock for each mode that
forbids its connections, reads the mode every 250 ms, and closes the connections before it releases the locks. The
command saves the mode and takes that lock exclusively; after 20 s it fails and says that the site may still be sending.
A guard whose lock file was replaced disconnects, and the agent starts a new session. A mode file that disappears does
not resume a running agent.

**Rejected.** Probing `run.lock` would only have reported the failure, and says nothing of other commands.

**Cost.** Eight reads of a small file each second in `site run`, and two empty lock files.

**Test.** `TestModeAppliesToAnAgentWhoseControlPortIsUnreachable`, `TestStopEgressFailsWhileAProcessDoesNotConfirmIt`,
`TestRemovalOfTheModeFileDoesNotResumeARunningSite`.
