# Simulating the replicated ledger

## Problem

The dangerous failures need several faults within milliseconds, and a test with real processes tries
a few schedules a minute. The prototype ran many, but on its own copy of the protocol and
with the library's unseedable election timer, so a failure could not be replayed.

## Choices

- **One core, two drivers.** `core.Node` has no clock, socket or goroutine, so the simulation runs the
  product's code. A test checks that a seed repeats its history exactly.
- **A model of the disk.** Pebble has a crashable file system, but its background goroutines would make
  runs differ. The model keeps a random prefix of the unsynced updates. That assumption turned out to be
  false for Pebble with a damaged manifest (see `coordinator-recovery.md`), so it has its own test.
- **Rates drawn per schedule**, so that some schedules have only disk faults and others only network faults.
- **The real ledger, without signatures.** A schedule costs 51 ms of CPU, against 23 ms with a few registers.
- **Planted bugs are compiler overlays.** Switches in the product would be ways to turn its safety off.

## Can it fail?

Each bug ran against the scripts and 1,000 random schedules with registers.

| Planted bug | Random schedules that fail | A script fails |
|---|---|---|
| Membership not copied with the state | 533 | |
| No recovery | 382 | yes |
| Unknown outcome reported as a refusal | 347 | |
| Polled log not copied | 146 | yes |
| Log not synced | 138 | |
| Staged state not cleared | 127 | |
| Chunks of different snapshots | 23 | yes |
| Poll of a majority | 20 | yes |
| Read without a quorum | 12 | yes |
| Snapshot installed in two writes | 3 | |
| One poll round | 0 | yes |
| Barrier not awaited | 0 | yes |
| No vote for self | 0 | yes |
| Vote counts for any incarnation | 0 | yes |
| Former member's commit ignored | 0 | yes |
| Lost majority ignored (outside the random fault model) | 0 | yes |

Random schedules missed 6 of the 16 bugs, so their count alone says little about elections after a
rollback. Two bugs at first escaped the scripts too. "Barrier not awaited" had no script. The script for
"one poll round" passed by luck, because the recovering node broke a tie in favor of the one peer that
had received the entry since. Without planted bugs, that test would have asserted nothing.

## Result

The first long run found a deadlock at seed 73,909, and we stopped it to fix that. In a group of two, a
leader committed its own removal, which it had inherited. The other member never learned of the commit, so it still
needed the former member's vote, and was refused because its log was shorter. A former member now answers
a candidate with its committed position. A few thousand schedules would not have found this.

Seeds 0 to 99,999 pass with no violation, at about 50 ms of CPU each. They cover 16,290,783
committed commands, 4,190,157 linearizable reads, 425,519 elections, 1,479,528 crashes, 230,101 old
or empty disks, 255,754 snapshot installations and 287,673 membership changes.

## Figures that the manual gave for 0.4.0

`make simulate` runs the product's recovery, Raft, ledger and panel code under 100,000 seeded
schedules: lost, late and duplicated messages, one-way partitions, pauses, writes that fail and
still land, lost unsynced writes, old and empty disks, compaction, membership changes, and crashes
during snapshot installation. It checks that replicas pass through identical states, that a term has
one leader, that acknowledged commands are applied once and refused ones never, that no read is
stale, that the ledger's invariants hold, and that the group converges afterwards.
A second family of schedules destroys a minority of the hosts in a power loss, or only cuts them off, and
declares them lost while the other faults go on. A third upgrades the founders one by one from cluster
version 1, and fails if an old one gets a command that it does not know.

`go test` runs 100 schedules; `-seed N -schedules 1 -trace-events` replays one. `make simulate-planted-bugs` removes
safeguards, one at a time, and requires a failure for each. Verification has the results. The
simulation replaces Pebble with a model and skips signature checks. Torn and corrupt Pebble files
have their own tests in `internal/coordinator/replication/pebblestore`.
