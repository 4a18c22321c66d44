# One silent site of ten kept a revision closed

**Found by** the independent check of 0.7.0 (a model). One site trained first and stopped. Nine others trained, but five calibration batches stayed pending.

**Cause.** An agent submits its calibration batch as soon as the revision has the fewest validators. The batch freezes that set, which has no spare. A new table has the same fault.

**Fix.** From cluster version 6, the leader proposes `cancel-calibration` for a batch that has fewer than *c* spares, is 5 s old, and that a storage node has reported
as stalled, once the revision has a further validator. The agent already replaces a rejected batch. The command names that validator, so it reads
no roster. The auditor checks the spares and the new validator.

**Cost.** One more calibration batch for each cancellation, which needs a new validator each time. A publisher that colludes with a silent validator gets a new panel
without waiting for the hour between calibrations.

**Rejected designs.** Admitting a calibration only with *c* spares would stop an alliance of six. Cancelling at each new reference would read all pending panels in
a command that any site can cause, and would cancel healthy panels while sites train together.

**Tests.** `TestStalledCalibrationIsReplacedOnceAnotherSiteHasTrained`, `TestOnlyACalibrationWithoutSparesIsCancelledForANewValidator`.
`TestOneSilentSiteOfTenKeepsNoRevisionClosed` runs the ledger alone, so it now also takes the leader's step.
