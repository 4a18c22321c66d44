# What a release costs the coordinators

This follows [thousand-sites](thousand-sites.md), where `scale_1000` accepted 46,700 of 70,000 batches a minute because
the one goroutine that applies blocks took up to 0.9 ms a release. The limits that came next are in
[thousand-sites-latency](thousand-sites-latency.md).

## Benchmark

`BenchmarkApplyBlocks` records the blocks of 1,000 sites, 100 of which fail every batch, with the product's scheduler, and
replays them on a Pebble store. It leaves out the Raft log and sealing. Its baseline of 0.54 ms matched the followers' 0.55.

| Quiet machine, three alternating runs | Applying, µs a release | CPU time with signatures, µs | Entries | Bytes |
|---|---|---|---|---|
| Before | 523, 543, 558 | 2,247 to 2,323 | 3.3 | 5,056 |
| With the first four steps below and the portable comb | 200, 227, 246 | 1,116 to 1,283 | 2.3 | 3,522 |

The target of 150 µs is missed. On the cluster, a leader needs about 0.3 ms with the log and sealing.

## Steps

These are single runs on a machine with a load of 35 to 90, so only large differences count. "Before" took 663 µs there.

| Step | Applying | CPU time | Note |
|---|---|---|---|
| Votes in a log; one verification of each block; no lookup of new keys; the comb | 386 | 2,240 | In the profile before: 36 µs for votes and half of all written keys, 106 for looking up verifications and keys, 82 for old values |
| A failing score waits up to 80 ms, and is committed without the passing ones | 334 | 1,620 | A third fewer entries and bytes |
| Binary search for the publisher; shared records; no lookups of what only a restore writes; new registrations stay cached | 278 of CPU time | 1,600 | The wall time, 370, was that of a load of 89 |
| AVX-512 for signatures | 224 to 252 | 870 to 920 | |
| A cache of 4 MiB generations instead of 16 | 262 | 944 | No gain; dropped |

**Votes.** Each verdict rewrote the records of its 19 validators. Pages of records by hash would all be rewritten by every
block. A verdict now appends 200 bytes to a log, and every 2,048th adds the log to the records.

**Prefetching.** The apply used to find each verification by the hash of its statement and key, which cost a tenth of
a verification. It now takes one result for each entry, if the directory's revision is that of the prefetch. The leader adds
the content digest to each set of scores, so a follower that has not applied the registration can still verify them.
Without that, a follower that lagged by one panel would verify on the serial path, and lag further.

**The state hash** needs each key's old value, and Pebble takes 5 to 15 µs to report that a key is absent. Hashing only the
writes would make the hash depend on how a version of Cirrus writes. So a list names the prefixes whose keys are new by
construction, and a test checks it.

**Holding a failing score** was rejected in the earlier entry, because a crash then loses more. But no score is
acknowledged, the validator repeats it, and a validator that is skipped raises the quorum. The attack simulation loses
such scores at random, and still has no capture. Sending only uncommitted scores was not built: after a restore, a node's
idea of what is committed can be wrong, and its panel would never end.

## Signatures

`BenchmarkVerify`, with 1,000 keys on a busy machine, in µs:

| Option | Time | Outcome |
|---|---|---|
| `crypto/ed25519` | 73 to 93 | |
| Batch verification | | Not built. It accepts other signatures, so it needs a cluster version, and audits would differ. |
| A comb with 20 KiB for each key and 12 doublings (`d2ed537`) | 50 to 62 | We had expected 25. Replaced. |
| **80 KiB for each key, no doublings** | 56 | For processors without AVX-512 IFMA |
| **The same, with the 96 terms of one signature in eight lanes** | 24 to 28 | |
| Eight signatures in eight lanes | | Not built. It would share the final inversion, 7 µs, but storage nodes verify one score at a time. |

All of them evaluate the standard library's equation on the same integers. The tests compare them on keys and commitments
with every small-order component, and on non-canonical encodings. A refusal is repeated by the standard library, and the
sum must lie on the curve, so an arithmetic bug would cost time. The price is 80 MB for 1,000 keys in each node.

## The rest of the leader

Its profile in `scale_1000` after the first steps, in µs a release, of 4,070:

| Item | µs | Change |
|---|---|---|
| Signatures | 1,170 | AVX-512 |
| Catalog polls of 15 nodes | 360 | Layouts are sent as they are stored |
| `check-upload` | 170, and its call | One call admits the manifests of 10 ms. A refusal or a repeat is asked again alone, so no read index delays the others. |
| Verdict polls | 120, and their calls | Answered from the leader's memory |
| Applying | 420 | |
| Pebble's flushes and compactions | 280 | None |

## Not done

- Applying on its own goroutine. The log's sync took 4 to 10% of the Raft goroutine's time, and the simulation relies on
  a core without goroutines. At 140,000 a minute that goroutine is 90% busy, so this is the next step.
- What remains of applying is flat: 40 µs of encoding, 32 of lookups of absent keys, 25 of the memtable, and cache misses.
- The archives are most of the leader's 100 MB/s, but only 3% of its CPU time.
