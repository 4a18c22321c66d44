# A restore ignored a draining storage node

**Found by** a tester (a model).

**Symptom.** An acknowledged recall vanished, and its version was signed again with another root.

**Cause.** A draining node could hold the only archive of a command, but the restore asked only the target nodes.

**Fix.** The restore asks every holder for its archive, catalog and decisions, and `resume` names a silent draining
node.

**Cost.** A silent draining node adds a call timeout to each step of a restore.

**Test.** `TestRestoreReplaysTheArchiveOfADrainingNode`.
