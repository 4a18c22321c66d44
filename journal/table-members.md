# A table's own members and colluder count

## Problem

The colluder count c was a tenth of the alliance's active sites, and applied to every table. A batch needs 2c + 2 sites
and a view 5c publishers. So an alliance of 60 could have no table of fewer than 14 hospitals, nor a view of fewer than
30, and sites that never used a table could close it by joining. `TestIdleSitesDoNotCloseAListedTable` shows both
behaviors.

## The default count

If six of 60 sites may collude, all six may be on a list of seven. The options were judged by reasoning; only the last
was built.

| Default for a list | Fault |
|---|---|
| A tenth of the members | Lowers the protection silently. Two colluders among seven members break the view's bound, while the alliance promises to withstand six. |
| A tenth of the sites that have trained on the table, with no list | The colluders choose that set. |
| The alliance's count, as it changes | Safe, but idle sites still close the table. |
| None; always require `--colluders` | The easy answer is 1, and an operator is asked for a claim even where none is needed. |
| **The alliance's count when the list is set** | An explicit rise of the alliance's count does not reach the table; `set-colluders` says so. |

The last is safe without any new assumption: at most c of the sites colluded at that moment, the members were among
them, and a site that joins the alliance later is no member. The argument fails for a site that joins the *list* later,
so adding one to a table whose count is below the alliance's is refused until `--colluders` is given again. The first
idea was to raise the count by itself in that case, which would have closed the view as a side effect. For the same reason a
member must have joined: an invited site is not yet in the alliance's tenth.

A count is never below a tenth of the members, and a list has at least six, so that five others can score.

A list that allows panels but no view (14 members at c = 6) is accepted with a warning, because the published view works.

## What readers see

A model's entry gets the member count and the alliance's count, beside its own. They are pinned with the version, and
the audit checks them. That is not enough: the alliance can grow without a refit, and a version may have no model. So the
card also shows the present list and count, marked as such. A new kind of log entry for each change would pin all of it,
but every client that lists the log would have to learn to skip it.

The card does not say under which count each batch was screened. The audit trail does.

## Removing a member

| | Choice | Why |
|---|---|---|
| Its pending releases | Rejected | As for a suspension. Not during a restore, which may still recover their acceptance. |
| Other pending panels | Keep their roster and count | A new roster is a redraw. The frozen count already allowed for that site. |
| Its reference and calibration | Kept, and filtered out | A site's agent remembers that it has calibrated, so deleted records would never come back. |
| The view | Withdrawn if the site has a vote, then refitted | The same check as for a suspended site. |
| Its accepted batches | Stay in the published view | Removal is reversible, and a recall is not. |

## What nearly went wrong

- Refusing every charge of a non-member would have broken restores. A site sends its lost charges again, also for a table
  that it has left, and one refusal blocks all its tables. The plain charge is therefore accepted from anyone once the
  ledger has been restored. New artifacts use the capped charge, which is always refused. A non-member's charge gives it
  no part in the table.
- Training is offline, so a non-member would have spent epsilon before any refusal. The agent keeps a marker beside the schema.
- A leader of 0.4.0 ignores an unknown field, and would have created a table for all sites. `add-table` checks the cluster
  version first. An empty `--members` would have had the same effect, and is a usage error.

Existing tables still follow the alliance, so `alliance invite` warns when the invited sites would close one.

## Checks

`TestListedTableWorksWhileIdleSitesJoin` runs the scenario on real processes. `make verify` now lists the members of its
scan table: one run with 21 sites, scans at c = 2 and labs at 3, had no violation. It does not change members under faults;
only seeded ledger workloads do, without faults.
