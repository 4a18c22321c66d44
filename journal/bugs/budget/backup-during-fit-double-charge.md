# A backup taken during a fit made the restored site charge it twice

**Found by.** The independent check of 0.5.0 (a model), in the site area.

**Symptom.** Three fits of epsilon 1 counted as 4.

**Cause.** The backup knew the charge only by its random ID, and the exchange only by its artifact ID.

**Fix.** Bytes 16 to 23 of a new artifact ID are a hash of the charge's random ID, so the two records match. Earlier
artifacts keep their IDs.

**Rejected.** Matching on kind, table and cost can merge two fits. Searching for a salt that gives matching bits keeps
the format, but affords about 16 bits, and a false match would hide a charge.

**Cost.** Release 0.5.0 cannot use an artifact of 0.6.0. An artifact ID holds 128 bits of the header's hash, not 256.

**Test.** `TestBackupDuringAFitChargesItOnce`, `TestHeaderWithoutASuffixKeepsItsID`.
