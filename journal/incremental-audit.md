# Incremental audits

## Problem

Each audit downloaded and verified the whole trail: 2.6 kB and 0.5 ms of CPU time for each release, which has seven
signatures. That is 290 GB and 16 CPU hours at 110 million releases, for a day's 30,000 new ones. The verifier also kept
two 16-byte keys of every release in a map, to check that no ID or content repeats.

## The export

Options were judged by reasoning; only the last of each table was built.

| Option | Fault |
|---|---|
| Append to the one file | Not atomic, and breaks scripts that read one header and then events |
| Copy the exchange's sealed tiles | Ties the audit to an internal format, and omits the unsealed tail |
| **A directory with one immutable part for each export** | An interrupted export repeats its part, and the first part is the whole history |

Each part has the signed head at its end. The trail's hash is a chain, so the exporter can check that the new events
lead from the old head to the new one, with no proof from the exchange. A rewritten history is thus found at the next
export, which the full export could never show. A first part has the bytes of an old export, so those continue unchanged.

## The checkpoint

It is a separate directory that the auditor names. Inside the export it would be convenient, but whoever hands over
the export could forge it, and the auditor has no key in the offline case.

| Keys of releases | Fault |
|---|---|
| A Bloom filter | Grows too, and a hit needs the history anyway |
| Sorted runs, merged at each audit | Rewrites all keys each day, or needs levels, which is an LSM tree |
| **Pebble, which the project already uses** | |

Keys are buffered, sorted and looked up 524,288 at a time. They reach the disk before their part is known to be
authentic. The first idea was to store the release's sequence with each key, and to ignore those above the checkpoint. But the
keys of a forged part would then count as soon as the real part passed, and raise false alarms. Each key now has the
random ID of its attempt, and the state lists the attempts that succeeded.

A verified part is not read again. Its header is, and its size and time are compared; a difference makes the verifier
hash the file. An edit that also restores the time is found only without `--checkpoint`. It cannot change the result,
which comes from the authentic bytes.

A test lists the fields that a checkpoint does not save, so that a new one cannot be forgotten silently.

## Figures

`docs/results/components.md` has those of an idle machine. These are from a machine that was oversubscribed two to four
times, with 7 processors, on an unsealed history of a million releases; one run each unless a range is given.

| | Wall | CPU | Memory |
|---|---|---|---|
| Full verification, before | 132 s | 733 s | 182 MiB |
| Full verification, after | 104 s | 471 s | 210 MiB |
| Export of 30,000 more | 0.7–1.0 s | 1.9–2.3 s | 60–66 MiB |
| Their verification | 2.3–3.0 s | 14–16 s | 52–57 MiB |
| Verification with no new part | 0.13 s | 0.16 s | 40 MiB |

The difference between the full runs is probably the machine's load; nothing was made faster. At this size the old map
was no problem. The key store alone (`BenchmarkCheckpointKeys`) shows that memory levels off:

| Releases | Time for each | Memory | A day's keys after a restart |
|---|---|---|---|
| 1 million | 8.0 µs | 191 MiB | 2.5 s |
| 11 million | 7.4 µs | 282 MiB | 1.0 s |
| 33 million | 9.8 µs | 263 MiB | 1.2 s |

Memory still grows with operator actions, artifacts and the number of parts, none of which follows the releases.

The manual's time for a small part omits rehashing the verified parts, and both of its rows omit a batch's third checkpoint key.
With that key, the key store alone peaks at 265 MiB with a million releases, and 618 MiB with 11 million (two cores of a busy
machine, one run each). The checkpoint takes about 85 bytes a release.
