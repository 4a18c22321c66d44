# A restore raised the local cap, even with a mirror

**Found by.** The independent check of 0.5.0 (a model), in the site area.

**Symptom.** A hospital lowered its cap from 10 to 3 and restored an earlier backup. The pool then showed epsilon 5 for
it.

**Cause.** The cap was only in `budget.settings`.

**Fix.** The mirror holds the cap too. `site configure` writes both copies, and where they differ the lower limit
applies. Without a mirror, [nothing remembers the cap](site-budget-rollback.md).

**Rejected.** A revision number: a new directory starts at revision 0, so naming an old mirror would raise a cap that
had just been confirmed.

**Cost.** A raised cap must be raised again after a restore, and in each copy that shares the mirror.

**Test.** `TestRestoreOfTheSettingsOrTheMirrorDoesNotRaiseTheCap`.
