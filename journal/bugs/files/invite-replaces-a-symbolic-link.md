# `invite --output` replaces a symbolic link

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A second `invite` for one name wrote to a link to the first invitation, and exited with 0. The link became a
file, and its target kept the superseded invitation, which `join` refused. `backup` and `audit export` replace the target.

**Cause.** `SaveInvitation` renames a temporary file onto the path, which `invite` does not pass through `resolveOutputPath`.

**Fix.** `invite` resolves the path, before it sends the request.

**Test.** `TestInviteWritesToTheTargetOfASymbolicLink`.
