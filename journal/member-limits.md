# What one member can cost the coordinators

## Problem

One site wrote 500 MB to every coordinator with 200 refused charges, each with a table name of 2 MB, because a command
entered Raft before anything looked at it. The log kept a million entries of any size. `alliance suspend` waited in the
same full queue. 96,000 charges of a negligible epsilon made `get-account` slow enough to depose the leader.

## Options

| Option | Outcome |
|---|---|
| A `validate` method for each command | A second copy of each rule, and the next command forgets it. |
| **Run the command on the leader's state first, over a write buffer** | Chosen. Whatever is refused or changes nothing is answered after a read index, with no entry. |
| A priority lane for the operator | Treats the symptom, and needs a second queue in three layers. |
| **Four slots for each member** | Chosen. 1,000 sites fill 4,000 of the 8,192 queue elements at most, with commands of under 16 kB. |
| A rate limit for each member | Needs a rate that suits both one hospital and 300 training jobs that share a profile. Slots adapt by themselves. |

Reads shared their queue with Raft messages, so a flood of them dropped heartbeats. All reads that wait for the
replica's goroutine now take one element together.

The trial run doubles the leader's work for a command, off the apply path. Blocks of releases skip it: only storage
nodes send them, after `check-upload`.

A site can charge 4,096 artifacts, and `get-account` returns 512 at a time. Both are needed, because a ledger of 0.3.0
may hold more.

The log is compacted at 256 MiB or a million entries. Its size is kept as the indexes at which it grew by a sixteenth;
scanning it at each start was the alternative, and would have delayed every failover to a restarted node.
