# A restored site with a mirror exceeded the exchange's cap

**Found by** a tester of 0.8.0 (a model).

**How it showed.** After restores of both the exchange and the site, the site used epsilon 6 under a cap of 4 at the exchange.

**Cause.** Only corrupt receipts made a site treat its other charges as possibly used. Receipts from a backup are valid, and incomplete.

**Fix.** During a restore of the exchange, so does a charge with neither a receipt nor a stored artifact, which only the mirror can have supplied.

**Left.** The mirror does not record first uses. So a backup from between a fit and its first use, with no later fit, shows no rollback. That artifact is the newest, and is charged again when the site starts.

**Test.** `TestReceiptsFromABackupBypassNoCapDuringARestore`.
