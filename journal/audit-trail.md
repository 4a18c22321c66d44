# The audit trail is the ledger's storage

## Problem

An auditor must be able to recompute every verdict, so seeds, rosters, thresholds and signed scores
are kept forever. At 110 million releases, every stored byte costs 110 MB on each coordinator, and
nothing held in memory or read at start may grow with that history.

## Options

Only the last was built; the choice was by reasoning.

| Option | Against |
|---|---|
| Export the current records | Shows no order, so it cannot prove that a charge preceded a release, or which roster was in force |
| Keep every command and replay it through the ledger | Stores everything twice, with refused commands and retries. A ledger bug repeats in the replay and passes. |
| **Hash-chained events that the ledger's own records point to, and a separate verifier** | A second implementation of about 500 lines. Reading a release takes one more look-up. |

A roster of 600 names is several times the rest of a release, so releases refer to a policy event,
which is written by the first release after a change. Scores omit the fields that the release
implies, and a batch's pool entry is derived rather than logged twice.

The verifier refuses a line that is not spelled exactly as exported. Otherwise an added JSON key
would escape the hash, which covers the decoded event, and mislead whoever reads the file. Tests
re-sign 15 kinds of falsified trail with the real key, and each is caught.

## At 11 million releases

A release takes 1.5 KB with its layout and pool entry; seven
signatures are 448 bytes of that. Extrapolated, 110 million releases take 170 GB. Memory is bounded
by the database's cache. At the same rate, the coordinator used 21–23 s of CPU against 16–17 s with
an empty ledger; compactions left over from the preload and uncached page reads are the likely
causes, but were not separated.

The preloader runs the real commands. Its first version took 0.2 ms a release over the first
200,000, a fifth of the applying thread's time being look-ups of keys that never exist, and
compaction was already a fifth of all CPU. It now skips those look-ups and writes the scattered
indexes in sorted runs of four million keys. 11 million releases took 43 minutes on a machine
oversubscribed three to five times; the change's own gain was not isolated.

## What a release costs the coordinators

With 60 sites at 10,000 a minute, on that loaded machine: 5 ms at the leader and 2 ms at each
follower. The leader's profile is flat: HTTP and TLS for about 15 calls, 19% signatures, 9% database
reads. Applying takes 1 ms on one thread, which bounds the rate near 60,000 a minute. That is six
times the target, so no cache of decoded records was added.

With 600 sites and 3,000 readers, the rate held at a load average of 42 and collapsed at 170, where
TLS handshakes took 32% of the leader's CPU. The likely loop: each concurrent HTTP/1.1 call needs its
own connection, and a call that times out closes it and dials again. This is not fixed.

## A long history through the whole system

`workloads/long_history.json` adds storage nodes, real batches and the client to the measurement above. Its
first run, with 11 million releases, was stopped after 28 minutes, before the preload had ended. A run with
3 million completed; its figures are in [main-job-throughput](main-job-throughput.md#superseded-figures).

The stopped run showed that a storage node with an empty catalog holds a pinned read for its whole 1 s sync
timeout. With one such node, a client loses that second and fails over. With all five, reads failed until
the client gave up. The runner therefore waits for the catalogs, which copied 23,000 entries a second.

Such a node now remembers that the leader's last answer had more changes, or that none came, and refuses at once.
With an empty catalog and 500,000 entries, a refusal took 1.9 to 2.1 s before (two sync timeouts, of which a client
waited one) and 1 to 35 ms after, in three alternating runs. A shorter timeout would instead refuse fresh batches
whenever the leader is slow.
