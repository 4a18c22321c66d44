# Two copies of one site, corrupt receipts, and the schedule's generator

## Problem

Targeted use of 0.3.0 found three faults in how a site charges its artifacts.

1. Two running copies of one site spent epsilon 4 under a local cap of 3. Each read the exchange's
   account, saw room, and charged. A test with four copies had all four charges accepted where one fits.
2. `budget.receipts` was the only budget file without a checksum. A flipped bit in an artifact ID
   looked like a charge that a restored exchange had lost, so the site sent it.
3. `site run --publish` took the newest generator on disk. It bypassed the rule that announces a
   retrained generator at the next full minute, and stopped when that generator was over a cap.

## Options

| Fault | Option | Outcome |
|---|---|---|
| 1 | Compare the balance that the charge returns with the local cap | The charge is already permanent, and the next reconciliation would take it as a receipt and use the artifact. Dropped. |
| | A lock for each site in the leader's handler | A proposal whose caller timed out still commits after the lock is released. Dropped. |
| | **Send the local cap with the charge, and check it in the ledger** | One command, ordered with every other charge. The cap does not depend on a patient. |
| 2 | Refuse to run on corrupt receipts | Stops a hospital for a file that is nearly always derivable. Dropped. |
| | **Checksum; rebuild from the exchange's account** | If the exchange is being restored too, every local artifact counts as used, which can only overcharge. |
| 3 | Delay every default publish, manual ones too | `site train` followed by `site publish` would silently use the old generator for up to a minute. Dropped. |
| | **Only the schedule uses the activated generator** | References already worked this way, so both now share one mechanism. |

A version 1 receipts file is accepted only if it re-encodes to the same bytes and each receipt is
in the checksummed ledger. The test flips every bit of both versions.

A wrong guess: activation was first considered complete only after calibration. A table that cannot
calibrate yet would then have announced each retrained generator at once. The charge is what the
exchange sees, so the delay now depends on the charge.

## Not covered

Two copies that cannot reach the same honest exchange cannot see each other. A shared mirror does.
