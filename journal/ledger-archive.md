# A restore that undoes nothing

Supersedes the choice in [restoring the ledger](restoring-the-ledger.md).

## Problem

A restore copied the pool log and the layouts back from the storage nodes, and rebuilt other state from
them by special cases: charges from batch entries, blocks from recall entries, suspensions from the saved
directory. Targeted use found six things that it undid: the recall of a generator without a batch, a late
member's suspension and revoked key, rejected release IDs, table schemas, a late site's charges, and
calibrations. They have one cause. The nodes held projections of the ledger, and every new kind of state
needed another special case that nobody would remember to write.

A seventh fault has the same root. Coordinators rebuilt from profile copies that had never run formed a new
ledger under the old key, and signed version 0 after version 10. Nothing compared them with the nodes.

## Options

Weighed by argument; only the last was built.

| Option | Why not |
|---|---|
| Six more special cases | The next command would be the seventh. |
| Mirror the administrative records | The audit trail needs an event for each record, so each kind needs code again. Rejected IDs put it on the hot path. |
| Mirror the audit trail, and derive the state from it | A second implementation of the state machine. Invitations and key digests are not in the trail. |
| Journal the administrative commands inside the ledger | Their effect depends on the release traffic between them, so the replay would not be exact. |
| Archive the log without a snapshot | A backup of 0.3.0 names no log position, a replaced node has a gap, and the log grows forever. |
| **Archive a snapshot and the committed log on every node, and replay it** | Chosen |

The earlier entry dismissed log archiving because it "doubles the ledger's traffic and disk". That compared
it with the wrong thing: a release is about 1.4 kB of commands, beside a shard of about 200 kB on the same node.
The replay calls the same `Apply`, so it knows no command, needs no cluster version, and keeps the scores.

## Details that mattered

- **The window before `resume` was part of the fault.** Storage nodes adopted the restored directory, so a
  revoked key read again at once. The restored coordinator now serves no member until every node has answered.
- **The replay runs in the coordinator, not in `restore`,** because the nodes may be down at that time. Until
  it ends, the coordinator ignores its peers: a learner with the unreplayed state would stop as superseded.
- **Wrong guess: Raft's order of logs says which copy is newer.** Old disks that elect a leader reach a higher
  term than the archive, with fewer entries. A deposed leader has more entries and a lower term. A log lacks an
  archive's end if *either* its term or its index is lower.
- **The same poll detects a majority of old disks,** which the recovery protocol cannot. A committed entry
  that a current leader lacks is proof of loss. Detection takes one poll, so a few commands can commit first.
- **Founding cannot wait for the nodes,** since operators invite members first. Only signing waits. Our first
  version also refused the checkpoint of version 0, which the readiness probe asks followers for, and no local
  cluster started. That checkpoint is true of every history, so it is served.

The copy from the catalogs remains, for the moment by which a catalog can lead an archive and for nodes that
last ran 0.3.0. It now refuses to go on without a site or table that the pool log names.

# Declaring a voter lost

After a power loss every coordinator polls all voters. With one host destroyed, four good disks waited, and
the error said that a majority must be running. The documented way out, a forced quorum, discards three of them.

A voter that is declared lost counts as an empty disk that has answered, which the protocol already tolerates.
That holds only if it is really gone. If it still leads behind a partition, it can complete a quorum with a
forgotten acknowledgement, so every polled node ignores it before answering. The next leader removes it. We
kept the declaration in memory: a restart polls again, and the removal is the durable record.

The random schedules found one fault in 5,000: a repeat of the command after a second power loss was refused,
because one of its two names was already removed. With five real processes, status named the voter, and the
command returned in 0.2 s with the exchange writable.
