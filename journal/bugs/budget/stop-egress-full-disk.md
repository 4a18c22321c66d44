# `site stop-egress` did not stop a site whose disk was full

**Found by.** The independent check of 0.5.0 (a model), in the privacy area.

**Symptom.** The command failed with `no space left on device`, and the site kept publishing.

**Cause.** The agent learned the mode only from its file.

**Fix.** The control call carries the mode and whether it was saved. The agent obeys an unsaved mode until a command
saves one. The command still exits 1, and says that a restart would connect again.

**Rejected.** Storing the mode as a file name needs no block, but fails on a read-only disk just the same.

**Test.** `TestStopEgressDisconnectsTheAgentIfTheModeCannotBeSaved`.
