# The unit of the original result was applied to the converted one

**Found by** an independent tester (a model).

**Symptom.** With `original_crp,crp_unit,crp_si` and four similar headers, 12 mg/L was read as 120, without an issue.
0.5.0 was right.

**Cause.** A unit field was found under the source's stem or the column's name, and doubted only in certain field
orders.

**Fix.** A field that has only the column's name is never applied. One that has the stem is applied only if no other
name contains the stem. Another unit in such a field is `undeclared_unit`, which fails `site check` and counts as
misread in the noisy input check, or `ignored_unit` if a declared unit rules the field out.

**Failed attempt.** [The earlier fix](unit-field-of-another-column.md) inferred the owner from the order of the fields.
`weight_kg,weight_unit,weight_entered` and `crp_day1,crp_unit,crp_day2` have the same order and different owners.

**Not fixed.** If the field is the value's own and too few patients have another unit for a refusal, training reads them
in the default unit, as 0.5.0 did. `TestAmbiguousExportKeepsEveryRow` shows it.

**Cost.** `crp_value,crp_unit,crp_date` needs `unit_source`, as in 0.5.0. A converted column beside the original's unit
field keeps its values, but needs `unit` to pass the checks.

**Tests.** `TestUnitFieldOfAnotherNameIsNotApplied`, `TestUnitInDoubtCountsAsMisread`.
