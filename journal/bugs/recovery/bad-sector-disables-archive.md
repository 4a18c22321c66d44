# One bad sector disabled an archive for good

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** After a power cut, the exchange waited for a running node, which read the same sector every 200 ms.

**Cause.** Only a wrong checksum counted as damage, in the archive and in its two small files.

**Fix.** A [bad sector](../../disk-errors.md) counts too. The readable prefix is copied to a new file, and the old one stays in
`discarded/`. A truncation in place would read the sector's block again, and free the sector for the next write. An
unreadable small file is deleted for the same reason.

**Failed attempt.** The first fix gave up if the hard link failed, as it does on the find's file system. The link is now optional.

**Cost.** The copy needs space for the prefix.

**Test.** `TestOnlyARepeatedReadErrorTruncatesTheArchive`.
