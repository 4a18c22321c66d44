# One slow storage node slows every pull

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** With one of three nodes at 4 Mbit/s, a pull of 72 MB took 20 to 28 s, and 0.8 s if that node sent nothing.

**Cause.** Only the wait for a response's headers was hedged. A body above 16 KiB/s ran to its end.

**Fix.** A body is hedged at the next node, into a second buffer, once it has taken three times the median time for its chunks, and at least
250 ms (500 ms without a median). The node that is overtaken is demoted. The reader's own link may be the slow one, so a client has one
hedge on trial at a time, and cancels it after 1 s unless it has received more than twice as much as the first attempt in that second.

**Rejected.** The median alone: a new process has none, so a pull of one file would never be hedged, or else a slow link would carry every
first file twice. Downloads from a cache, and those of a validator, are not hedged, as before.

**Cost.** On a slow link, one more connection for 1 s in every 11 of a download that is behind the median.

Seconds of `pool pull --view published` through a proxy, on two cores of a busy machine, in three alternating runs:

| Fault | Batches | Before | After |
|---|---|---|---|
| None | 1 (0.4 MB) | 0.06 to 0.08 | 0.04 to 0.09 |
| None | 175 (72 MB) | 0.29 to 0.48 | 0.25 to 0.44 |
| One of three nodes at 4 Mbit/s | 175 | 27.2 to 27.3 | 0.65 to 0.66 |
| The reader's link at 4 Mbit/s | 1 | 0.90 | 1.21 to 1.24 |
| The reader's link at 4 Mbit/s | 16 | 13.3 | 14.1 |

**Tests.** `TestSlowDownloadIsHedgedAtAnotherNode`, `TestHedgesAddLittleLoadToASlowLink`, `TestHedgedBodyIsReadIntoItsOwnBuffer`.
