# Recalls in the published view

## Problem

A recall only flagged batches, so a model trained on the latest published view afterwards was as backdoored as before.
Later versions must leave those batches out. But a version's rows never change, and versions that contain a recall exist.

## Options

| Rule | Outcome |
|---|---|
| Every recall withdraws | Changes the rows of versions that people have cited. |
| Only new recalls withdraw | A backdoor that was recalled before the upgrade stays in every future version. |
| A marker entry at the upgrade, found through `get-log-index` | A node of 0.3.0 does not index the marker, so the rows would depend on which node answered. |
| **Every new entry has `format: 2`, and a version follows its last entry** | Chosen. It costs 11 bytes an entry, and a reader verifies the rule against the root that it cites. |

The ledger sets the field from cluster version 2. An audit rebuilds batch entries from verdicts, so the events that found
an alliance or raise its cluster version now state that version.

## The missed warning

The warning counted recalled batches among the files that were read. Consensus rows come from the model, so reading the
first file of a model that was fitted to poison gave no warning. Readers now check the model's sources as well.
