# A restore without an open phase

This supersedes [the first restore](restoring-the-ledger.md) and the roll forward of [the archives](ledger-archive.md).

## Problem

Release 0.6.0 restored a ledger, started it read-only, merged what the storage nodes reported, and ended with `resume`.
The ledger accepted joins, suspensions and caps before its history was final. When a newer archive then appeared, each kind of command
needed code that repeated it on that archive, and decided whether its author had been authorized. Thirteen known
issues were cases of that merge, and each fix had produced the next. The guide needed 2,158 words.

## Options

Only the last was built; the others were weighed by argument.

| Option | Why not |
|---|---|
| Keep the open phase, and admit only the founding operator | Its key may be the revoked one, and the phase still needs a merge for its commands. |
| Restore offline, but keep the members' keys under a new pool ID | A revocation that only the lost disks held would be undone, and nobody can tell which. |
| Recover the pool log from the catalogs, as before | It needs the open phase for sites and tables that the backup lacks. Since 0.4.0, a disk with a catalog also has an archive. 0.8.0 [does it offline](catalog-recovery.md). |
| An epoch change offline, and a new pool with no valid key if completeness is unknown | Chosen |

The price is one invitation for each member after the worst disaster, and that a backup of 0.3.0 alone costs the pool ID.

## How it works

`restore` stages each candidate log in the replica's inactive generation, so it can read the voters and try the command before
any node has promised anything. A refusal thus changes nothing. After two rounds of promises it decides again, and
activates the staged state in one synced write. The entry is compacted at once, so the other nodes copy the state and nobody replays it.

- **The newest log can be on a running coordinator.** The first plan refused, and named that coordinator. But stopping a
  coordinator causes an election, whose empty entry makes the next one the newest. So coordinators serve their whole log.
- **Revisions grow across pools without a clock.** A new lineage exceeds each known one by 2^28, and the directory's
  revision starts at it. The trackers' unordered copies and lost decisions are gone.
- **A catalog is kept if it ends before the new pool's start,** because it may be the only source for layouts whose tiles are lost.
- **A lost member is dangerous too.** A later invitation of the same name would have admitted any certificate of that name,
  including one that was revoked in the lost history. After a new pool, every join pins its key.
- **An unresumed restore of 0.6.0 costs the pool ID.** Its storage nodes may hold decisions that only 0.6.0 can merge.

## What the model checker found

The prototype applied a change of voters when it was appended, and had no restore. With both modeled as built, and with the
default of waiting for every voter, its searches found one fault in my design.

**The restored coordinator must not be the sole voter.** I had made all others learners, as 0.6.0 did. It then acknowledges with
the storage nodes alone, while two coordinators that answered the restore still form a majority in their own logs. If the storage
disks are lost before those catch up, they continue without the entry, although one tier is intact. The search needs 21 steps.
Coordinators that answer with data now keep their votes. The fault stays as the mutant `restore-as-sole-voter`.

Two more mutants record decisions:

- `restore-drops-silent-archives`: silent storage nodes keep their votes, or old coordinators could gather a disjoint majority.
- `dropped-coordinators-run-beside-a-lost-disk`: this one cannot be fixed. Coordinators that `--force-quorum` took for destroyed
  know nothing of it, and one empty storage disk hides the rest. The guide says to start them empty.

## Wrong guesses

- I drew the epoch above the nodes' promises only. With every disk empty, the backup's epoch was higher.
- I expected the old rule "refuse while any coordinator runs" to stay. A promise fences them, so only a new pool needs it.
- Data from before cluster version 4 names no alliance, and catalogs copied from any peer. A catalog now serves its peers
  only once a leader has continued it.
