# A mirror behind a symbolic link never reached the second disk

**Found by.** The independent check of 0.5.0 (a model), in the site area.

**Symptom.** After a restore of the first disk, `site budget` showed 0 spent instead of 2.

**Cause.** The atomic write renamed a new file over the link.

**Fix.** The path is resolved when it is configured, before the check that it is outside the site directory, and at
every access, for links that 0.5.0 stored. A link to a missing file is refused, because its disk may not be mounted. A
link that 0.5.0 already replaced cannot be detected.

**Test.** `TestMirrorIsWrittenThroughASymbolicLink`.
