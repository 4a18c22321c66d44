# The input check ignored constraints

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** Two swapped columns broke a constraint in every row, and the check passed, so a fit would have spent its
budget.

**Cause.** Constraints were evaluated only for synthetic rows.

**Fix.** Each broken row is reported, and each constraint has the noisy limits of a misread column.

**Tests.** `TestCheckSeesEveryStepAndRule`.
