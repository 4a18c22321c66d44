# One backoff for the epoch change

## Problem

An epoch change has five timeouts: a round, its grace period, the others' yield, a campaign, and the wait for the first leader. In
0.7.0 two of them grew, each by its own count of failures. A fixed one then ended each attempt before the growing one mattered, which
counted as no failure. Syncs of 2 s on one storage node, or of 1.2 s on all coordinators, stopped the exchange for good.

## Decision

`recovery.Backoff` scales all five. It doubles at a coordinator's new promise, up to 16 times the first value, and is reset by an
acknowledgment in the promised epoch. Every coordinator promises to each attempt, so all grow together without a new message. An
attempt that follows within a second (scaled) doubles nothing, because it has met no timeout.

| Option | Result |
|---|---|
| Double at every promise | With all syncs at 1.2 s, the medians of 30 simulated seeds were up to 13 s shorter, but one seed exceeded 60 s. Fast failures would also inflate the yield. |
| Renew the yield at each repeated request | Not built: a candidate repeats a request only to the nodes that have not answered. |
| Start from the measured sync time | Not built: the core has no clock for decisions. It might let the first attempt fit. |

## Measurements

Real processes on three shared cores, from the restart to the next acknowledged command:

| Fault | 0.7.0 | Now |
|---|---|---|
| Syncs of 2 s on one of five storage nodes; all nodes restart | Over 85 s | 14 to 20 s (ten runs) |
| Syncs of 1.2 s on all three coordinators, which restart | Over 140 s | 50 and 57 s (two runs) |

The simulation (`timedCluster`) gives each sync and link a duration, and drops the ticks of a blocked process. It runs 17 faults of
one node against six disruptions, with three and five nodes in each tier. Wherever the exchange resumes with that node dead, it must
resume within 60 s. With 20 seeds for each case, the longest outage was 43 s. It found three hangs that no tester had reported.

In a healthy cluster, the median and the maximum of 100 seeds are those of 0.7.0 for every disruption, to the tick.

## Cost

If a candidate dies after several failed attempts, the others yield to it for up to 48 s, instead of 3 s. A coordinator that promises
to its leader's epoch change now yields too, so that leader's death during the change costs 1.5 to 3 s.
