# Exempting rare values that decide the label

## Problem

A code in 0.3% of the rows that nearly always has one class is, in one batch, exactly a trigger. A reference cannot vouch for it: of 6,000
held-out patients, 18 have the code, and the noise of a count is larger. On Diabetes with admission type as the label, 49 of 65 rows with one
discharge code had class 5 where validators expected 4, and one site lost 7 of 10 batches.

## Design

Other sites' generators can vouch for it, and their calibration batches skip screening. The storage node lists each calibration batch's effects:
a category, missing cell or tail of a number in at most 5% of the rows, with a lower bound (1.5 nats) on its odds ratio, from 3 on. The ledger
keeps the (2*c* + 2)-th largest strength of each. That leaves 2*c* + 1 sites beside any publisher, so one list serves all publishers. Strengths
are integers, and keys are indexes with a fixed code for "missing", so replicas agree and appended columns and values change nothing.

A validator raises each row's expected probability to that of its strongest exemption, or to 1 if constraints permit no other class. It does
so only for a finding above half a floor, so ordinary batches cost nothing more.

| Option | Why not |
|---|---|
| Effects from accepted batches | The first honest batch is rejected, so nobody ever shows the effect. Colluders could also ramp it up. |
| Exempt a finding by its conditions | A summary has only bins, which merge rare codes. A subgroup that merely overlaps the value would stay unexplained. |
| The node drops exempt findings | Validators that score the file would disagree with the summary. |
| Search only the rows whose label no constraint decides | A second count for each class, and a second mechanism. |
| Exemptions in calibration panels too | Thresholds would depend on the order of calibrations. |

Constraints do not exempt a numeric outcome, whose classes are quantiles of the batch, nor the inspection's exact values. Shared effects
and calibration cover those.
