# Evidence outranks the order of logs

**Problem.** The independent check of 0.7.0 lost acknowledged batches in four ways. In each, the order of lineages or epochs chose a
log although a node, or a backup, held evidence of an entry that the log lacked.

**Rule.** No log replaces one for which there is such evidence. A coordinator sends its acknowledged position with each request for a copy, and
refuses a source that lacks both that and its last entry. Without the second condition, a node that is behind its own evidence
could not copy the log that names the next voters. The leader already compared each node that it admits.

## What a restore gives up

A restore is decided offline, and cannot know the epochs that it has lost. Without a clock, a disk from before the restore and a
history that served after it can look the same.

| Option | Result |
|---|---|
| Give up every lower lineage (0.7.0) | An unused restore replaces the running exchange. |
| Give up the epochs below the restore's own | Rejected on paper. A history that continues without the nodes that promised draws the same counter, and the nonce decides. |
| Give up only the entries that the restore has seen | Rejected on paper. Every disk that was silent and slightly ahead would stay out. |
| Give up the epochs that it has seen, and lapse at a later one | Chosen. A history that serves again needs a later epoch than the log which the restore adopted. |

That alone would keep out every old disk after a restore from an old backup. But if each majority of the new archives meets each majority of
the old ones, the first acknowledgment proves that the old history has not served since. The leader then gives up the whole lineage.

The cost is one wrong guess that loses nothing: a disk from a later epoch that appears before the restore has served makes it lapse. A repeat
then adopts that disk.

## What went wrong on the way

- A coordinator whose restore had lapsed still counted as a disk with data, and completed a majority that lacked three acknowledged
  steps. The simulation found it in 1 of 300 schedules. A change of lineage now makes the node blank.
- The fence counted from the restore's first write. A restore that one archive had copied could then replace a history that served with the other
  archives. Writing the model showed it; the mutant is `confirm-before-acknowledgment`.
- The record held one position, and gave up every lineage below it. The model found a second restore that replaced a history
  which the first had spared. The record now has an epoch for each lineage.
- Only the candidate's own profile was checked for a change of the voters. An intact coordinator that is behind has no such record, so
  each report now carries it.
- Waiting for the addresses in the profile was rejected. A profile can be older than the log, and a removed node would block every recovery.
- Refusing every newer backup of an earlier lineage broke a restore that keeps the ID of a new pool. It is refused only with `--allow-new-pool-id`.
- With sealing, the simulated workload repeated a seal of the abandoned history after the restore, and so sealed the event of a pending release. The
  product's sealer ends with its leadership, so the schedules with restores do not seal.

## Evidence

With the lapse removed, 93 of 1,000 schedules with restores fail. Without the record of the voters, 75 of 1,000 with growth do.

## Limits

- Old voters that are rolled back together with their profiles have the disks of an alliance that never grew, which must start by itself. So
  they serve until another coordinator polls, or [a later storage node calls](bugs/recovery/old-profiles-ignore-unknown-storage-nodes.md). Nothing is
  replaced, and the operator erases one side.
- A restore that starts where no evidence reaches it for 2 s serves. A later history then keeps its logs and waits for the operator.
