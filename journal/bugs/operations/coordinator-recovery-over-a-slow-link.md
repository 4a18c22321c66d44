# A coordinator never recovers over a slow link

**Found by** a script of the replication simulation. It was a known issue.

**Symptom.** After 1,500 releases, a coordinator restarted with an empty disk behind a link of 2 Mbit/s. It received 18 MB in 70 s
for a ledger of under 3 MB, and did not recover.

**Cause.** A chunk of 1 MiB took over 4 s. The sender replaced the stream after 3 s, because its pings were queued behind the chunk.
The receiver requested a duplicate every 0.8 s, and restarted the copy after 4 s.

**Fix.** While the bytes of one frame keep arriving, the receiver answers every 250 ms as for a ping, and restarts the copy's timers
(`Node.ReportProgress`). No message changes, so the source may run 0.5.0. Election timeouts are unaffected.

**Result.** One run each: the coordinator recovered in 15 s at 2 Mbit/s, in 10 s from a source of 0.5.0, and in 59 s at 1 Mbit/s.
The last run received 7.4 MB, so some data is still sent more than once.

**Failed attempt.** The source adapted the chunk size to the time between requests, and the receiver backed off after a duplicate.
Real processes recovered, but the simulation did not: a record that is larger than a chunk cannot be split.

**Cost.** A slow stream is no longer replaced. The source still closes its snapshot 20 s after a request, so by arithmetic a copy of
several chunks needs about 0.5 Mbit/s.

**Tests.** `TestEmptyReplicaCopiesAFullChunkOverASlowLink` uses the real transport. `TestCoordinatorRecoversOverASlowLink` keeps its
workload and limits, but its simulated link now reports progress as the transport does.
