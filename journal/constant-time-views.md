# Opening a view at any history

## Problem

Every job listed the whole log to learn its batches: 17.5 s in Python for 500,000, so 7 minutes for 11 million. The card
did the same. Each job also asked the leader for the latest version and for every member.

## Options for counts and positions

| Option | Outcome |
|---|---|
| Running totals in each log entry | Verifiable, but the versions that exist have none, and a recall changes the count of everything after it. |
| A summary for each tile of the log | Still linear in the history, only 1,000 times cheaper. Recalls need a summary for each site in each tile. |
| **Running totals at the storage nodes, for each table and each generator** | Chosen. It covers old versions, and needs no change to the ledger. |

A recall covers a prefix of some generators' batches, or one batch. So the recalled batches are disjoint ranges, and the
number of selected batches before any index is a sum of differences of running totals. A search over that sum finds the
batch at a position. It interpolates, and so takes two steps when nothing is recalled. The first sketch also kept totals
for each site; a site is only a few generators, so that key was dropped.

The price is that counts and positions are not hashed into the log. Storage nodes hold the signing key and already name the
model, so this trusts nobody new. A reader still verifies each entry that it is sent, and checks it against the selection.
It cannot notice an omitted batch, unless it lists the log.

The index follows the log with its own cursor, instead of being written with each copy from the ledger. An upgrade is then
the same code as normal running: 11 million entries took 6 minutes at 30,000 a second, and 0.4 GB.

## The latest version

A storage node asks the leader once for all readers that wait, at most 100 times a second, and answers with the leader's
version. The call starts after the reader's, so the answer is linearizable. Two mistakes on the way:

- The first timeout was 400 ms, so that a node without a leader would answer before the reader gave up on it. A slow leader
  would then have failed every node. It is now 3 s, and the reader's hedge covers the wait.
- The leader refuses a revoked key at once, and a storage node only after its next poll. The leader's answer now carries the
  directory's revision, and the node refreshes and checks the caller again before it answers.

Calls were first routed by a hash of the request, like files. An open then visits up to six nodes, each with a handshake
and its own lag. A client now keeps to one node, which also spreads the downloads of a new model. This was not timed.

## Results

One coordinator and one storage node. Release 0.3.0 wrote the history. The 32-core machine had a load average above 110.

| | 64 batches | 11 million |
|---|---|---|
| Go: new client, latest version, card, view and a random file; medians of 3 runs of 50 | 57 to 61 ms | 59 to 65 ms |
| Python: `open_version` to the first shuffled minibatch, 5 runs | 0.23 to 0.31 s | 0.29 to 0.33 s |
| The same at rank 3 of 7, which searches for its first row | | 0.34 to 0.39 s |
| Python's memory beyond its imports, with its child process | 153 to 174 MiB | 143 to 175 MiB |
| `pool show`; the same after a recall of 11 million batches | | 0.09 s; 0.08 s |

Python misses the aim of 0.2 s on that machine. It opens the view in under 0.12 s, and then renders eight batches.
