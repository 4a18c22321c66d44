# Corrupt receipts let a generator above the cap be used

**Found by.** The independent check of 0.5.0 (a model), in the site area.

**Symptom.** With a flipped bit in `budget.receipts` during a restore of the exchange, a refused generator of epsilon 4
was accepted under a local cap of 3. A generator above the exchange's cap instead stopped the site from publishing.

**Cause.** Every local artifact got a receipt, which meant both "may have been used" and "may be used".

**Fix.** Such charges go to `budget.unconfirmed`. If both caps cover all of them, they are re-sent and become receipts.
Otherwise none is sent, and all count against both caps whenever an artifact without a receipt is used. Artifacts that
the exchange still knows stay usable.

**Rejected.** Sending those that fit can choose an unused artifact and omit a used one. Sending all and marking them
unusable fails at the next loss of the receipts, when the account would make them usable.

**Cost.** After both faults, an artifact that was never used can block new ones until a cap is raised.

**Test.** `TestCorruptReceiptsDuringARestoreBypassNoCap`, `TestUnconfirmedChargesCountAgainstTheCap`.
