# The download limit never recovers if each connection is slow

**Found by** an independent tester (a model). The [fix of slow pulls](pull-fails-on-a-slow-link.md) introduced it.

**Symptom.** A proxy gave each connection 120 kB/s, without a total limit, and stopped twice for 6 s. A pull's rate fell from
1,835 to 444 and then 118 kB/s, and stayed there. Before that fix, it stayed at about 1,850 kB/s.

**Cause.** A stall divides the limit by 4. `recordSuccess` raises it only after a download of 140 kB/s or more, which no
connection on such a path reaches. A cache and a gateway keep the limit until they restart.

**Fix.** A slow download also raises the limit by one, once a minute. That alone was too slow for the reported path, so a download
of 105 kB/s now counts as fast. Twice as many still get 1.5 times the rate that a node requires.

**Cost.** A path under 105 kB/s needs 12 minutes to return from 4 downloads to 16. On a link that is slow in total, the limit rises until
the downloads stall, and they start again.

**Test.** `TestDownloadLimitRecoversIfEachConnectionIsSlow`.
