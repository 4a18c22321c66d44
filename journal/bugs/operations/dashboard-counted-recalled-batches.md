# The dashboard counted recalled batches

The independent check of 0.5.0 (a model) recalled every scan batch. The Tables card showed 11 batches and 220,000 rows, and
`pool show` none.

**Cause.** The card showed the ledger's counts of acceptances, which never decrease.

**Fix.** It shows each table's published view at the status's version, and the recalled batches in their own column. The
three figures read "unknown" while the storage nodes do not serve that version.

**Cost.** Each poll describes one view for each table in use, instead of one in all.

**Tests.** `test_table_counts_match_the_pool_after_a_recall`, `TestPageShowsNoFigureThatIsUnknown`.
