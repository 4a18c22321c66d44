# Recovering a new pool from the catalogs

## Problem

The [offline restore](offline-restore.md) of 0.7.0 read only logs and backups. With every coordinator and archive lost, it gave up the
batches that were newer than the backup, although their shards and the catalogs survived. 0.6.0 kept them, in an open phase in which the
operator repeated each lost table, site and storage node. The independent check of 0.7.0 (a model) found the regression.

[Narrowing](wide-code.md#narrowing) raises the stakes: a file that is rewritten after a backup has shards only under the catalogs' layout.

## Design

A restore to a new pool ID extends the staged state by each catalog that continues it, the latest pool and then the longest first, and then plans as before. It
is still offline, and still one synced write. The recovered leaves keep their bytes, so their versions keep their hashes.

| The backup lacks | Source |
|---|---|
| Batches, models, recalls and layouts | The catalog, through the code that replays 0.6.0's restores. The catalog's root must match. |
| Tables and revisions | The same node's directory. Sites calibrate them again. |
| Storage nodes | That directory, if its storage epoch is later. The survey asks those nodes too, so their archives become candidates. |
| Sealed layouts that the catalog replaces | The backup's tiles, or the node. |
| Charges | Each batch's entry, at the site's join if the ledger lacks it. Sites send the rest. |
| Sites | Nothing. A directory has no caps, and every key is revoked anyway. The operator invites them, and their batches are readable before that. |

A catalog of another root is skipped, and so is one of another lineage, unless that started at or after the end of the staged state. Any other failure refuses the restore, because continuing would give up acknowledged
batches; the message says how to do that deliberately. `--allow-missing-tiles` also skips a catalog that needs a missing tile.

**A mistake in the replayed code:** it charged a recovered generator without its revision, so the site's own charge would have conflicted.
Logs that hold that command predate revisions, so their replay is unchanged.

## Limits

- The changes stay in memory until the one write, and are read twice. A gap of millions of batches was not measured.
- Suspensions, caps, member lists of known tables and the colluder count are still the operator's to repeat. A recovered batch has no
  scores in the audit trail, which says so, and does not count against its site's quota.
- A node whose certificate the coordinator's profile refuses supplies no catalog. A node of 0.7.0 supplies no directory, so a restore that
  needs one asks for an upgrade.

## Tests

`TestNewPoolKeepsTheBatchesThatOnlyCatalogsHold`, and the four `TestNewPoolRecovers…` tests of `internal/storage`.
