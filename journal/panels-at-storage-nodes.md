# Panels at the storage nodes, and a ledger of blocks

This supersedes the leader's part of [panel spares](panel-spares.md) and of [overload admission](overload-admission.md).

## Problem

At saturation a lab batch cost about 100 CPU ms, against a floor of about 16 for the same checks. Six validators each
downloaded and searched it. It took 38 HTTP calls, 22 of them at the leader, two Raft entries and 57 Raft messages.
Ticks for commits and catalog polls, tried alone, changed 99 ms to 96. A prototype without failover reached 31 ms with
two changes: a summary in place of the file, and panels at the node that takes the upload.

## Measurements

One otherwise idle machine with 32 virtual cores of an AMD EPYC; 5 coordinators, 5 storage nodes, 60 sites, no readers;
10 s of load above capacity; seed 41, which was not used for tuning. The first and last rows alternated three times.

| Version | Offered a minute | Accepted a minute | CPU ms a batch | Sites | Storage | Coordinators |
|---|---|---|---|---|---|---|
| Before (`8114f23`) | 18,000 | 8,562, 11,568, 11,046 | 181, 136, 141 | 80–101 | 38–57 | 18–23 |
| Streams and blocks, scoring files (one run) | 22,000 | 10,788 | 152 | 90 | 50 | 12 |
| **Streams, blocks and summaries** (`a094fb4`) | 40,000 | 21,810, 20,340, 22,062 | **69, 70, 72** | 26–27 | 34–36 | 9 |

The target of 40 ms is missed. "Before" is not 0.3.0: it already has the costlier generator, screens and shard
compression. The two later rows also hold other work on sampling and inspection, so only the coordinators' column is this
change's alone. The middle run directly followed the slowest of the first row, and the machine seems to have been slower
for both. Against that run, streams and blocks halve the coordinators' cost and save a sixth in all; summaries give the rest.

Wrong guess: that the prototype's 31 ms would carry over with 10 to 20% added. It had none of those three costs. What
remains, in ms a batch, from a profile of the second run:

| Item | ms |
|---|---|
| Inspection and summary | 12.5 |
| Sampling | 11.6 |
| Shard compression | 3.7 |
| Signature checks, at five replicas and the node | 4.0 |
| Six scores, with their signatures | 2.8 |
| Applying blocks, at five replicas | 2.0 |
| `check-upload` and `get-release` handlers | 0.5 |
| The rest: transfers, coding, HTTP, scheduling, garbage collection, fits | About 33 |

## Decisions

**Who owns a panel.** Ownership in the ledger would cost an entry for each takeover, and a fencing rule. But the ledger
already merges scores by validator and derives the verdict, so two owners are harmless. The lease is therefore only in
the leader's memory, and only saves work. The attack simulation now runs each panel on two nodes at random.

**A node that is cut off from the sites but not from the leader** would renew its leases for ever. Granting every old
panel to a second node would double the work exactly under overload. So a node gives a panel up once it has invited
everyone and expects too few answers.

**A fixed lease fails under overload.** A slow leader sees every claim late, so working nodes would lose their panels to
others, which score whole files and add load. This was found by reading, after a run with 1,000 sites saturated the
leader; it was not confirmed as that run's cause. The lease now stretches with the asking node's own claim interval, and
a working node has 2 s more to list a panel.

**A resumed panel scores the file.** Rebuilding the summary needs an assembly, a decode and a search on the takeover
path. Without one, the existing download serves, and any node can resume with nothing but the ledger's record.

**No score is acknowledged.** The plan was to acknowledge a failing score after its commit, as the leader did. But a
site can do nothing with an acknowledgement except forget the score, and a summary is randomized, so scoring again
could turn a failure into a pass. Each site keeps its last 4,096 scores and repeats them. That is stronger, and saves
six frames a batch.

**Signatures.**

| Option | Outcome |
|---|---|
| Only the leader verifies, as in the prototype | Drops a promise. |
| Each replica verifies after the apply, and stops on a failure | The verdict is out by then, and a restart forgets the failure. |
| **Each replica verifies when the entry enters its log; the apply looks the result up** | Chosen. The command's meaning is unchanged, and the work overlaps the sync. |
| `curve25519-voi` with expanded keys | 41 to 50 µs against 96 to 111 for the standard library, on a busy core: about 2 ms of 88 for 42 verifications. Not taken: its last commit is from 2023, and replicas must agree on every edge case. |

**Secret full scoring.** One validator's full score cannot change a verdict, because five summary scores outvote it. So
the first version also withheld the summary of 1 release in 64 from the whole panel. Adapted attacks then showed no loss
to make up (716 of 936 rejected by summaries, 709 by files), and that path was dropped. The validators' sample stays at
1 in 256, as an audit of the nodes.

**What stayed at the leader.** `check-upload` and the publisher's wait for its verdict are still one call each. Their
handlers took 1.2 s each of 99 s in the coordinators' profile. In a block, the first would add a tick before every upload; at a
node, the second would tie the publisher to a node that may fail. A verdict is final, so it no longer needs a read index.

**The catalog needed no change.** Its long poll wakes once for each entry, and entries are now ticks.

**Pebble reads** were 12 s of those 99, mostly for the same members, counters and absent flags. A write-through cache
under the apply path holds them now. Its gain alone was not measured.

## Load control

The capacity controller, the age limit and the sites' core queue are gone. One limit on pending releases remains, with
a window of assignments for each stream. The figures are from the scheduler's simulation (`BenchmarkSimulatedLoad` and
its tests).

| Scenario | Requirement | Limit alone | With timeouts from the send |
|---|---|---|---|
| All validators 20 times slower: scores a release | Under 6.3 | 6.35 | 6.20 |
| Twice the validators' capacity: verdicts a minute | Over 2,070 | 2,019 | 2,180 |
| The same, all sites on 32 shared cores: verdicts a minute | Over 7,200 | 6,731 | 7,161 |

Wrong guess: that a backlog could simply wait in priority order. A deferred assignment's timeout kept running, so the
busiest site's panels drew spares that only queued as well. A timeout now starts when the assignment is sent.

The last row is a loss. With 32 assignments outstanding at each of 60 sites that share their cores, a quiet site's median
is 3.6 s, where the controller held it under 1 s. That scenario has 40 ms of scoring for each validator; a summary takes
0.3 ms, so the limit is now the node, which has its own admission. The scenario stays in the benchmark, and its test is
gone with the controller. Files count four times in the window, to keep such a queue at the node.

## Upgrading

Coordinators of 0.3.0 know no blocks, so a node registers one release at a time until the cluster version rises. Such a
release has no runner, and gets one through the lease, like those that were pending before the upgrade. Under the
independent check, a 0.3.0 alliance of 16 sites was upgraded under load with every publish acknowledged; the slowest
`site publish` took 7.1 s.

The version first waited for the coordinators only, and an old storage node could not have read the new layouts. Waiting
for every storage node would let one dead node stop all verdicts, since a new leader runs no panels. So any node that
answers with an old release blocks the upgrade, and a silent minority delays it by 5 s.
