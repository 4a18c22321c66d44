# Only the operator gives up a file

Supersedes the automatic skips of [lost shards](lost-shards.md).

## Problem

A migration cannot finish while a file is unreadable, so the storage nodes skipped such files themselves. They had to guess
whether a silent, leaving node was dead, and each wrong guess got its own patch: a restart timeout of 30 s, a last check before
the final commit, a record of when the silence began, and "a recall since then" as implied consent. That was 793 lines in three
files. Six known issues remained, and one lost data: a node that was down for 31 s left with the only shards.

Two things were missing from the ledger: who decided, and that the file had been skipped at all. Each node inferred the
second by scanning its whole catalog at every start, and comparing holders with earlier memberships.

## Options

| Option | Verdict |
|---|---|
| A longer timeout | Moves the loss, and slows every removal of a dead node. |
| Skip files outside the pool once every holder has answered | An answer from an empty disk is not final, and old models are what pinned consensus views read. |
| A recall as consent | A recall for poisoning predates the fault, and pinned versions still need the batch. Kept only where no silent node could complete the file, so it decides nothing about any node. |
| **A command, and a mark in the layout** | Chosen. |

The mark could have reused the index of degraded layouts, but then every node would have to know each abandoned file to subtract it
from its backlog, and that set is bounded at 50,000. It has its own index instead, which is empty in every older ledger.

Abandoning a pool batch also recalls it. Otherwise status would pass while every read of the latest version fails.

Candidates came only from failed repairs, so a full node, which repairs nothing, listed nothing. Now a node also asks the holders
about one page of unmigrated layouts a second, but only while their number does not fall. A healthy migration pays nothing.

## What the tests found

- With three nodes, a removal moved a file whose two remaining shards were both *known* to be corrupt, because the presence query
  reads no shard. It now omits shards that await repair for corruption.
- Replacing a dead node before the new one ran rewrote every file, because an interrupted migration might have given the new node
  another slot's shard. Slots are now assigned through each interrupted membership in turn, so that cannot happen. We first dropped
  the old check altogether; `TestAddedNodeThatHoldsAnotherShardStillGetsItsOwn` failed, and it stays for a node that answers and refuses.
- `TestAddingAndRemovingANodeRewritesNoFile` failed once, and not in 124 repeats. A holder that missed one survey counted as having lost
  its shard, so a stall of all heartbeats made a file unmovable. With every third survey unanswered, the test failed 3 of 3 times; now
  such a pass is repeated, and it passes 3 of 3 times.
- An abandoned file whose shards had returned was no missing shard, so status overstated the tolerance until its rewrite.

The tests of this area took 37 s and more each, because they waited for the timeout. They now take 3 to 15 s.

## Cost

A lost model or calibration batch now fails `alliance status` until one command, where it was ignored. A node that returns just after
that command still loses its shards; no protocol can tell it from a dead one.
