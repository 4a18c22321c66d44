# With 2c + 1 calibrations, colluders and one faulty site disabled the checks

**Found by** the independent check of 0.5.0 (a model), in the poison and ledger areas. The second find showed that
colluders can hold a table at that count, by scoring only some calibrations.

**How it showed.** `label_signal` got the threshold 3, although its statistic cannot exceed 2, and every batch with
swapped labels was accepted.

**Cause.** The median site limits every value. Among 2c + 1 sites, c colluders and one faulty site reach the median.

**Fix.** The limit comes from the (c + 2)-th largest value if that is below the median, so it never exceeds a correct
site's. Opening a table only at 2c + 2 calibrations would also work, but would close running tables at the upgrade.

The rule applies to a check that has a [ceiling](calibration-panel-majority.md), a field of cluster version 4. The leader
gives existing tables their ceilings after the upgrade, in an event of the trail, so replays and audits need no other switch.

**Cost.** While exactly 2c + 1 sites are calibrated, colluders can hold a threshold to its factor times its floor.

**Tests.** `TestColludersAndOneFaultySiteDoNotSetTheLimitWhenATableOpens`, `TestCalibrationCannotDisableLabelSignal`.
