# Checking promises from the clients' history

**Problem.** A double charge or a forked version after a failover raises no error anywhere. The nodes'
own assertions share the assumptions that would cause such a bug, so the evidence has to come from
outside: what clients sent and received.

## Decisions

| Question | Options | Choice |
|---|---|---|
| One model or many | The whole ledger as one state machine; one model for each site's budget and each release ID | Many. Linearizability composes, and the search is exponential in the concurrent calls of one model. A violation also names its site or release. |
| Charges that a site makes by itself | Read the site's log; infer them | Infer. An acknowledged publish implies a charge between the first request for that generator and its first success. The runner adds concurrent account reads and repeated charges, which return exact balances. |
| Unknown outcomes | Drop them; keep each open forever | Open forever, but only the earliest for each generator or content, which subsumes the rest. |
| `latest` | Porcupine; a sweep | Sweep. 60 followers hold overlapping long polls, and `disk_faults` records 76,000 calls. For a counter that only grows, "no read returns less than a call that ended before it began" is the whole condition. A test compares the two on 3,000 random histories. |
| Quorums | Call package `panel` or `audit`; restate the rule | Restate it, in floating point against the ledger's exact integers. Both planted P7 bugs are in `panel`, which a shared implementation would repeat. `audit verify` runs as well, for rosters and thresholds. |
| Final fetch | Stop a minority; kill all and restart a majority | The latter, since survivors would answer from their file caches. The majority includes the damaged nodes, so a repair that did nothing shows. |
| Missing evidence | Pass; fail | Fail, as `unverified`. The report also starts from the schedule, so a publish that was never sent counts as unfinished. |

## Planted bugs

`make check-mutations` builds `cirrus` with each bug through `go build -overlay`. The same workload
passes without one.

| Promise | Bug | First report |
|---|---|---|
| P2 | The write quorum omits the tolerated faults | An acknowledged release cannot be fetched |
| P2 | Repair writes nothing | The same |
| P3 | The cap is checked without the new cost | The budget is not linearizable |
| P3 | A retried charge is applied twice | Spent epsilon 4, but the artifacts cost 3 |
| P4 | A retried release is registered twice | The release is not linearizable |
| P4 | Other content is acknowledged as a retry | The same |
| P5 | `latest` is stale | Version 10 after version 11 |
| P5 | A log entry takes the replica's own clock | Invalid consistency proof from another coordinator |
| P6 | A rejected batch is appended | A log entry without an acceptance |
| P7 | The quorum is one score short | Accepted with 4 scores |
| P7 | Failing scores are ignored | Accepted without a majority |

The first bug needs a special schedule. Repair restores redundancy within seconds, which hides an early
acknowledgement from any final fetch. The workload therefore wipes two storage nodes at the instant at
which two others return.

## Mistakes

- **A false P4.** `node_faults` reported two release IDs, each with two contents acknowledged as one
  release. The runner's conflicting upload had won a race, and had the same generator and row count as
  the site's own request. A site deliberately takes such a release for its own retry, because an upgrade
  can change the sampled rows; the ledger had refused the second content. The conflicting batch is now
  one row shorter, which makes it another request. The model is unchanged.
- **Twenty false P7 reports** followed from one wiped site: the final reads needed its keys, and stopped
  before the audit trail. The runner now keeps the keys in memory.
- **The stall figure flattered failovers.** With the leader paused or cut off it read 134 ms, because no
  batch is acknowledged, and so none is waiting, while there is no leader. `longest_outage_ms` counts from
  the scheduled start: 669 ms against a stall of 140 ms in the same run.
- **Storage overhead as growth during the run** gave 1.2 for a code that cannot be below 2.5. It is now
  all bytes on disk over all files.
