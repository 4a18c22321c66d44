# A profile from before a rotation restored beside running coordinators

**Found by** the independent check of 0.5.0 (a model), area operator.

**Symptom.** `restore` succeeded while four coordinators served, and they then exited.

**Cause.** Every error of the probe counted as a stopped coordinator, including the refusal of the retired certificate
of the caller.

**Fix.** The probe falls back to a call that needs no certificate. The restored coordinator also [searches for a
leader](abandoned-restore.md) before it finishes.

**Cost.** None.

**Test.** `TestRestoreFromAProfileBeforeARotationSeesRunningCoordinators`.
