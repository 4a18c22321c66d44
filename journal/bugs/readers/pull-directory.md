# A pull's directory held duplicates, or two versions

Found by the independent check of 0.5.0 (a model), in the clients.

**Symptoms.** After a killed and repeated pull, `DIR/*` had up to 80,000 extra rows. Two pulls that started together
both succeeded, and left 39 files for versions of 21 and 18.

**Cause.** The check of the directory counted only `.parquet` names, and ran once, without a lock.

**Fix.** A pull locks the directory itself, since a lock file would match `DIR/*`. It then deletes unfinished files. It
waits for the lock, so that several ranks can pull one version. Before it reports success it counts the files again,
because the lock may not reach other machines or exist on Windows.

**Rejected.** Handling SIGHUP would undo `nohup`, and would not cover SIGKILL.

**Test.** `TestPoolCommandsGiveExactlyTheirVersion`.
