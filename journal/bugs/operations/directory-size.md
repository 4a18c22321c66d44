# Schemas of over 64 MiB in all disabled the exchange for good

**Found by** an independent tester of the core (a model).

**How it showed.** After the 67th schema of 1 MB, nobody could download the directory, so pulls failed and storage nodes
missed suspensions.

**Cause.** The directory is one response, which clients cut at 64 MiB. Nothing limited the tables, and no command removes one.

**Fix.** From cluster version 4, the ledger refuses a table that takes the total over 48 MiB.

**Test.** `TestTablesCannotOutgrowTheDirectory`.
