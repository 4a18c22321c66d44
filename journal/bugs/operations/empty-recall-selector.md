# An empty `--release-id` recalled a whole table

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `recall --table labs --release-id "$ID"` with an unset variable recalled all of the site's batches in the
table, which cannot be undone.

**Cause.** An empty value counted as an omitted flag.

**Fix.** `--release-id` and `--table` are refused if they are given and empty, as `--generator` already was.

**Test.** `TestRecallRefusesAnEmptySelector`.
