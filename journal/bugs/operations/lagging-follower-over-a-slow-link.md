# A lagging follower behind a slow link leaves no leader for minutes

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** One of three coordinators was partitioned for 1,200 releases (1.7 MB), and returned without a restart behind a link of
1 Mbit/s. The other follower then died. No publish was acknowledged for 128 s in one run, and over 102 s in another. After 2,400
releases the outage took 234 s, 45 terms and 29 MB. It took 2 s after 20 releases, and 13 s after 1,200 at 2 Mbit/s.

**Cause.** [The fix for slow copies](coordinator-recovery-over-a-slow-link.md) does not cover Raft's appends. One of 1 MiB delays the
heartbeats beyond the quorum check, so the leader steps down. Repeated probes and later terms send the same entries again.

**Fix.** None yet.

**Test.** `TestLaggingFollowerCompletesAQuorumOverASlowLink` is expected to fail.
