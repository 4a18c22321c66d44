# Duplicate chunks interrupt a copy over a slow link

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A coordinator missed 3,000 releases (4.2 MB), and restarted behind `tc tbf` with a burst of 64 kB. Its copy was interrupted
in 3 of 3 runs, although the design document says that 0.5 Mbit/s suffices. At 1 Mbit/s it recovered after 112 s. At 0.7 Mbit/s it
recovered after 148 s once, and once not within 240 s and 21 MB. It took 9 s at 4 Mbit/s, and 37 s at 1 Mbit/s with a burst of 8 kB.

**Cause.** Inferred from the code, and reproduced in the simulation. [The earlier fix](coordinator-recovery-over-a-slow-link.md) assumes
steady progress. A TCP stall of 0.8 s requests a duplicate, which is queued ahead of the next chunk. The duplicates' bytes count as
progress, so the receiver sends no request, and the source closes its snapshot after 20 s.

**Fix.** None yet.

**Test.** `TestCoordinatorRecoversOverASlowLinkThatStallsForASecond` is expected to fail.
