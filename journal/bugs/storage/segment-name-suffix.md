# A copy of a segment file made a node erase the original's shards

**Found by** an independent tester of the core (a model).

**How it showed.** With `SEGMENT.bak` beside a segment and the index deleted, the starting node punched out every record of
the original. A segment renamed to `SEGMENT.bad` kept the node from starting.

**Cause.** `fmt.Sscanf` ignores trailing text, so one segment was listed twice, or listed without a file. The second scan
took each record for a duplicate of itself.

**Fix.** A file is a segment only if its name equals the formatted ID.

**Test.** `TestCopyOfASegmentIsIgnored`.
