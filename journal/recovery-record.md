# An independent record of the recovery design

## Problem

[The epoch change](epoch-change.md) and [the offline restore](offline-restore.md) were tested by their authors, in a model, a
simulation and clusters inside one process. None of those has a file system that forgets unsynced writes. This record
was made by a tester who wrote none of that code, from what clients of the real programs sent and received.

## Method

- **Nodes.** 5 coordinators and 5 storage nodes, or 3 and 3, each a process with its own network namespace and its own
  loop-mounted ext4 image. Zones hold 2, 2 and 1 hosts. Two of the nine runs kept the images on the machine's disk, the others in memory.
- **Power cut.** Stop the process, shut its file system down with `EXT4_IOC_SHUTDOWN` and `NOLOGFLUSH`, kill, and mount again.
  That drops the page cache, but no device cache, and tears no sector. Profiles and sites were not on the images.
- **Load.** 12 sites, two with a generator of swapped labels, and two tables. About 4 publishes a second, with repeats and abandoned
  requests, beside about 25 reads a second at every node, pinned pulls, audit exports, recalls, suspensions and caps. A reader is
  suspended just before most disasters, and must be refused everywhere after them.
- **Checker.** It replays the audit trail, rebuilds the Merkle log, and maps each answer to an interval of the trail, which real time
  must not contradict. It also requires that nothing is confirmed while the exchange must wait, that each rejection has a failed
  score or a sanction, and that each file is readable from a bare majority at the end.
- **Its own test.** It caught 29 of 29 violations planted in a history, and a build that waits for no silent voter.
- **Machine.** 32 shared cores of an AMD EPYC, at a load average of 57 to 189.

## Results

Nine runs recorded 43,506 operations and 2,916 accepted releases. Of 195,165 assertions, none failed. Of the 105 rejections, 97 were
of the swapped generators and 8 followed a suspension or a recall.

The runs had 627 power cuts of a node. Each dropped a canary file, 185 shortened a file of the node, and 17 the archive. They also had 47 old
and 46 empty disks, 10 old or deleted archives, 66 partitions, 27 added and 26 removed nodes, and a key rotation. Two runs drew compound faults at random.
Two began with a rolling upgrade from 0.6.0, whose sites and readers ran to the end.

Seconds from the start of the processes, or of `declare-lost`, to the first acknowledged new release:

| Event | Count | Least | Most | Target |
|---|---|---|---|---|
| Power cut, all return | 10 | 2.5 | 3.6 | 10 |
| A coordinator restarts during a zone outage | 7 | 2.2 | 3.7 | 10 |
| A storage node restarts during a zone outage | 7 | 0.4 | 2.8 | 10 |
| Power cut that destroys a zone, from `declare-lost` | 6 | 0.4 | 1.0 | 5 |
| The same, with `--silent-node-timeout 30s` | 4 | 32.7 | 32.9 | 45 |
| Old or empty disks on every coordinator | 5 | 0.5 | 1.4 | |
| Power cut; one tier and a minority of the other forget the ledger | 5 | 2.4 | 3.5 | |
| Old disks on most storage nodes | 1 | 0.6 | 0.6 | |
| Competing epoch changes under partitions and pauses, from their end | 3 | 0.03 | 0.8 | |
| After `restore --force-quorum` or `--remove` | 4 | 0.3 | 0.8 | |
| Each restart of a rolling upgrade | 16 | 0.04 | 0.4 | |

**A whole host that reboots during a zone outage misses the first target.** Both tiers then lack a recovered majority, so
the default waits for `declare-lost`.

A tenth run, after the last fix, has 1,933 operations and no violation. It killed `restore --force-quorum` 17 times at random
points, each followed by a power cut, and five times let the dropped coordinators return with their disks.

These cases ran once each, with direct assertions and no history:

| Case | Result |
|---|---|
| Most disks of both tiers are lost | `restore` demands a new pool ID. No earlier key is served, and the versions keep their entries. |
| The same, with that `restore` killed 7 times and repeated 6 times | Members rejoin, and publish. |
| `add-node`, `rotate-keys`, `retire-keys`, then `restore`, also from the founding profile | It serves again. |
| Power cut with one of three coordinators upgraded | It waits until the others are upgraded, and loses nothing. |
| 21 files that 0.6.0 skipped, and disks that return after the upgrade | A removal finishes, and the batches regain their redundancy. |
| 1,400 and 2,450 lost batches | One command abandons all, at 13 to 17 a second, since each is a recall. |
| A leaving holder flaps, or is cut off in one direction | Nothing is given up. With `--abandon-lost-files`, a flapping one can still count as dead. |
| Each coordinator's disk stalls for 20% or 50% of a minute, in bursts of 0.4 s | 0 and 1 leader transfers |

## What it found

The random faults found nothing. These came from directed cases, and from reading the code and the output.

| Fault | Fix |
|---|---|
| A power cut dropped the unsynced record of what is acknowledged. A returning node then stopped nothing, and a suspension was lost silently. After `kill -9`, the same case passed. | Both tiers sync it. |
| A storage node that answered probes, but could not sync a promise, blocked the epoch change, and status named no cause. | It counts as silent. |
| `restore` could not pass a storage node with a retired certificate. | It now does. |
| `abandon-lost-files` gave up the shards of a holder that reached only the coordinators. | It asks the leader too. |
| It recalled 123 batches while a holder flapped, of which 32 were readable. | It checks after every 16 files, and no node lists a replaced layout. |
| From a profile that had never run status, every running coordinator was `unavailable` during an outage. | It probes by address. |
| Without most storage nodes, status did not name `restore`. | It does. |
| The test of a delayed `declare-lost` passed without the rule that it tests. | A simulated test, and a planted bug |

## Wrong guesses

- Two runs seemed to stay down. The harness had stopped a voter for its removal and then cut the power, which needs `declare-lost`.
- One checkpoint seemed to be outside the final log. A model had been appended after the checker read that log; it now checks the prefix.

## A new pool ID

`make verify-new-pool` adds the history that was missing. Under load, it twice destroys every coordinator's disk, one storage disk and
most other archives, restores, and rejoins every member. The new pool must agree with every answer about a restored version or from before
the backup, refuse each old key, serve no old note, and regain a charge that the backup lacks.

Its first two runs reported faults of the checker. The restore's version includes the entry that names the new pool, and the readers
kept connections that they had opened with the revoked key. The third run, with the second's seed, had 947 publishes and no violation.
