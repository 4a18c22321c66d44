# Large batches were unreadable beside a minority of stalled disks

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** With three of seven disks stalled, half of the 78 MB batches timed out at every node.

**Cause.** Reads ranked a node last only if it missed heartbeats, and hedged a 78 MB file every 4 s within a timeout of 10 s.

**Fix.** A heartbeat reports a read or write that has taken 5 s, and such a node ranks last, for its own reads too. Before that,
a read hedges after each second in which none of its bytes arrive. While bytes arrive, the hedge delay is as before, so a slow
link gets no extra copy.

**Test.** `TestLargestFileIsReadBesideAStalledMinority`.
