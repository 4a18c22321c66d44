# Recovery by epoch change

Supersedes the all-peers poll of [coordinator recovery](coordinator-recovery.md), and the waiver and confirmation of
[the ledger archive](ledger-archive.md). [The offline restore](offline-restore.md) builds on it.

## Problem

Release 0.6.0 had six known ways to lose acknowledged data, and each patch of its restore brought new cases. It also stopped too
easily: with one of three zones down, the restart of one coordinator halted publishing until an operator ran `declare-lost`.
The causes:

1. The leader waived the archives after 3 s, so no recovery knew that it had everything.
2. Nothing was fenced. Archives recorded no promise, and old coordinator disks could elect a leader again. Checksums then had to
   guess which fork was real.
3. Directories left the leader without waiting for an archive, so they became further sources to reconcile.
4. The archive quorum was the shard placement. A node that never started counted, which is why a waiver seemed necessary.

## Options

| Option | Verdict |
|---|---|
| Strict, fenced archives, and any one coordinator takes over | The deposed Raft group can still confirm stale reads, as the model shows. Losing most storage disks would cost the pool ID. |
| One log on the storage nodes, without Raft | Saves one sync in sequence. But elections and linearizable reads need 33 of 64 nodes, and a rolling upgrade needs Raft anyway. |
| No archives | Simplest, but loses data with the coordinators' disks. |
| **A strict majority of both tiers, and one fenced epoch change** | Chosen. Commits keep their path, and either tier alone preserves the ledger. |

These were compared by argument and in the model; only the last was built.

The design proposed a default `--silent-node-timeout` of 30 s. It is `never`, because a timeout can take an old disk for a
current one: `TestWrongDeclarationStopsTheExchangeWhenAWitnessReturns` is that history.

## Where the code departs from the modeled design

| Design | Code | Why |
|---|---|---|
| Logs are ordered by (epoch, term, index). | An epoch is a range of 2^22 Raft terms. | Raft's log matching and the copy of a log then work across epochs unchanged, and a coordinator's promise is its term. No stored format changes. |
| The candidate becomes the sole Raft voter, and regrows the group. | It appends the first entry uncommitted, with the incarnations of round 2. Those join, and elect a leader. | The membership never shrinks, so it needs no second record of the voters. Nothing is applied before a majority has it. |
| The archive voters are a ledger record. | They are part of the Raft membership. | A candidate reads them without applying its log, and one lock orders the changes of both tiers. |
| The candidate adopts the newest log of round 2. | It copies that log, and starts again. | One path for copying. The second attempt finds the old leader fenced. |
| A snapshot is installed, and then its entries. | Both are installed in one write. | Across epochs the receiver may have applied more than the source, and would drop acknowledged entries in between. |

With these changes I could construct no history in which one round of promises loses data: the candidate promises first, and
repeats if it sees a newer entry, such as the barrier through which a node returned to the old leader. I have no proof, and the
second round costs one round trip, so it stays. Its planted mutant fails a test of the rule, not an invariant.

## Evidence

The simulation runs both tiers with crashes, partitions, pauses, failed writes, old and empty disks, changes of voters, forced epoch
changes and declarations. It keeps the tree of all applied states, and requires that the disclosed ones lie on one path.
After the first fault below was fixed, 20,000 schedules with 66,000 epochs and 126,000 old or empty disks had no violation.

Fifteen mutants of the model are planted in it, each with a script that catches it (`make simulate-planted-bugs`). Two earlier planted bugs are no
longer bugs. Without the poll of all peers, a recovered node's vote for itself changes nothing, and an epoch change does what a former
member's report of its own removal did, so that message is deleted.

Time without a successful publish, on 5 coordinators, 5 storage nodes and 7 sites in three zones 30 ms apart, at 500 publishes a
minute, as processes on one loaded machine:

| Event | Runs | Seconds |
|---|---|---|
| A power cut from which all return, from their start | 3 | 2.9 to 3.1 |
| A coordinator restarts during a zone outage | 3 | 3.6 to 3.7 |
| A storage node restarts during a zone outage | 3 | 0.8 to 0.9 |
| A power cut destroys a zone, from `declare-lost` | 3 | 1.0 |
| The same with `--silent-node-timeout 30s`, from the start | 1 | 33 |

All 1,345 acknowledged releases of the first four rows were accepted, once. Random arrivals alone leave gaps of up to about 0.9 s.

A healthy commit is unchanged. Two such clusters without the delay ran side by side, for three periods of 25 s at a load average of
about 95 on 32 cores:

| | 0.6.0 | Epoch change |
|---|---|---|
| Mean time of `submit-block` at the leader, in ms | 5.32, 5.38, 5.39 | 5.40, 5.44, 5.64 |
| Archive polls for each block | 4.96, 4.96, 4.93 | 4.93, 4.87, 4.88 |

That predates the sync of the acknowledged position, once a second beside the commits.

## What went wrong

- **A message outlasted its leader.** A follower takes a leader's message without an acknowledged position for one from 0.6.0, and
  then treats the agreed index as acknowledged. I attached the position only while the node led, but a message can be queued before
  it steps down and sent afterwards. The first 500 schedules passed, and 3 of the next 8,000 lost an acknowledged step.
- **Declarations made candidates duel.** I let a declared candidate skip its turn, to save a second. The command reaches every
  coordinator, so all three outbid each other every 20 ms until the declaration expired: 12.3 s instead of about 1 s. On loopback, and in scripts
  that deliver at once, one always won first. Only 30 ms between the zones showed it.
- **A long poll is no sign of life.** The leader removed a voter because the others had polled within 3 s, although one had just stopped.
  That left two voters of which one was dead, and no further change could be acknowledged. The new voters must now have copied the
  request for the change.
- **A harmless backoff became an outage.** A storage node waited four times as long as a failed snapshot had taken. With the waiver that
  cost nothing; without it, a blocked leader stopped commands for 50 s. Only a failure of the node's own disk now causes a backoff.
- **Strictness can deadlock.** A storage node with a retired certificate cannot poll, and its new certificate waited for a majority
  that needed it. That one answer now comes from the newest known log.
- **Unsynced evidence.** I wrote the acknowledged position without a sync, to keep commits free of new ones. A real power cut, which
  is the case that needs the record, dropped it in both tiers; `kill -9` did not, and the simulation never required it to survive.
- **Neither silent nor promising.** A storage node with a full disk answered probes and failed promises, so no declaration or timeout
  applied to it. It now fails probes until it can write.
- **A stale probe.** A candidate kept copying from a coordinator whose removal the copy had just applied, because its clock
  stands still during a copy, and so the answer never expired.

## A host that reboots during a zone outage

If that host has both kinds of node, neither tier keeps a recovered majority, and the default waits for `declare-lost`. With three
hosts, the model's `continue-after-a-host-reboot` is the proof: 1 and 2 acknowledge an entry while 3 is cut off, 2 falls silent, and 1
reboots with an old disk. Hosts 1 and 3 then hold what they would after a harmless reboot, so whatever continues there loses the entry here.

| Option, by argument | Why not |
|---|---|
| Take the votes of a silent zone, so that host 3 knows that nothing was acknowledged without it | If the zone returns while host 3 fails, a running majority needs an operator. That only moves the limit to two overlapping outages, which need no reboot. |
| Trust a disk after a clean shutdown | An image of a stopped host has that mark too. |
| Trust host 3 if it led until the reboot | It cannot exclude a later leader without a clock. |

`--silent-node-timeout 30s` accepts that risk. With the tiers on separate hosts, one reboot leaves the other tier's majority recovered.

Three mutants of the model are not in the simulation, which has no restore: that uses RPC and the ledger's state. Two are planted in
the restore's own tests. The third removes an assumption, so there is no code to mutate.

## Slow links

At 1 Mbit/s, a chunk of 1 MiB takes 8 s. A stall of 1 s in each made the receiver request a duplicate, which stalled too, and the queue
grew without end. The retry interval now doubles with each duplicate, and chunks start at 64 KiB and double while they take under 0.5 s.

A lagging follower's heartbeats were queued behind one large append, so the leader lost its quorum. Smaller appends, as first
planned, do not help with one large command. The follower now takes the progress of a message for a heartbeat, and answers with
a stale rejection. A heartbeat response would make the library send the append again.

## Latency at the peak load

`main_job_peak` on 32 idle cores, alternating `6ed328c7` with `e3292034`, which also has the new generator and views. No run had a violation.

| Three runs | 0.6.0 | With strict acknowledgement |
|---|---|---|
| Labs p50, ms | 71.8, 67.6, 70.2 | 71.4, 72.1, 69.6 |
| Labs p99, ms | 418, 448, 411 | 395, 400, 337 |
| Scans p50, ms | 175, 162, 172 | 171, 176, 169 |
| Labs view lag p50, s | 8.2, 7.7, 8.6 | 9.6, 9.9, 10.3 |
| Scans view lag p50, s | 7.3, 7.2, 7.2 | 5.0, 4.9, 5.1 |

The simulated readers of the second column [defer the save of each version](saved-version.md), and their runner used 14% less CPU time,
which may favor its latency. We did not look for the cause of the longer lag of the tabular view.
