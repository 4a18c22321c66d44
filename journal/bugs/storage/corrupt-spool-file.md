# A corrupt spool file changed an accepted batch

**Found by** a tester of 0.8.0 (a model).

**How it showed.** With one sector of a spooled upload changed, the pool held rows that the site had never signed.

**Cause.** The body was hashed as it arrived, and read back unchecked.

**Fix.** The copy is compared with a checksum of what was written. A mismatch is `unavailable`, so the site tries another node.

**Test.** `TestCorruptSpoolFileIsRefused`.
