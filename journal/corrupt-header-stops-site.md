# One corrupt artifact header stops a site

**Found by** an independent tester (a model).

**Symptom.** After one flipped bit in the `.header` of an unused generator, the site neither publishes nor trains.
`site status` names the file.

**Cause.** `readHeaders` returns no header if one is unreadable.

**Open.** No fix was tried. Skipping the header is not enough: it names the artifact's table and order, so a generator
that it had replaced would publish again. It may also be the only record of a charge after a rollback.

**Test.** `TestCorruptHeaderLeavesOtherArtifactsListed` is expected to fail.
