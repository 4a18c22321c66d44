# Using the sanctions as an operator

## Problem

Rate limits, voting records, suspension, recall and `site score` had ledger tests, but nobody had used them together
through the commands. The trial was a local alliance of ten simulated sites, one with swapped labels, following the docs.
The ledger did what they say. The commands hid it.

| Observed | Change |
|---|---|
| The faulty site vetoed 7 of 7 batches and was slowed to one in 4 s. `alliance status` showed it as `online`, and `audit report` needs an auditor. | Status shows votes, rate limits and the last rejections. |
| Reports print 12 digits of a generator ID, and `recall --generator` required 64. | Every `--generator` takes a unique prefix, and `pool versions` lists it. |
| `site status` said `ready to publish` while slowed, and with a recalled generator. `site score` passed that generator. | The account includes the sanctions, and both commands show them. |
| The rejection of a recalled generator's batch gave no next step. | `site publish` adds it. The stored reason is replicated state, so it is unchanged. |
| A publisher never learned that a batch was recalled. | `site status` marks it. |
| `site score` passed every check for the swapped labels, and then 11 of 11 batches were rejected. | See below. |

## Scoring a batch before publishing

The generator and the reference come from the same records, so they agree on any fault in them.

| Option | Outcome |
|---|---|
| A trial panel without a penalty | An unlimited oracle for probing the screens |
| Show a site its calibration batch's scores | Publishers must not learn scores. |
| **Score other sites' accepted batches against the site's own reference** | Reads only the pool, and sends nothing. |

With the median of three sites, the swapped labels gave 39.2 against a threshold of 25 for `label_share`, and 2 against
0.6 for `label_signal`: the two checks that the panels had named. None of 17 honest site and table pairs gave a warning.
It is a warning and not a failure, because checks are not symmetric: an unusual hospital may fail others and still be accepted.
