# The download limit never recovers if each connection is slow

**Found by** an independent tester (a model). Not fixed. The [fix of slow pulls](pull-fails-on-a-slow-link.md) introduced it.

**Symptom.** A proxy gave each connection 120 kB/s, without a total limit, and stopped twice for 6 s. A pull's rate fell from
1,835 to 444 and then 118 kB/s, and stayed there. Before that fix, it stayed at about 1,850 kB/s.

**Cause.** A stall divides the limit by 4. `recordSuccess` raises it only after a download of 140 kB/s or more, which no
connection on such a path reaches. A cache and a gateway keep the limit until they restart.

**Possible fix.** Also raise the limit after a period without a failure, or while the total rate grows with it.

**Test.** `TestDownloadLimitRecoversIfEachConnectionIsSlow` is expected to fail.
