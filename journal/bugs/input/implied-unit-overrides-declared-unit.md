# An implied unit field overrode the declared unit

**Found by** an independent tester (a model).

**Symptom.** With `unit: mg/L`, OMOP's `unit_source_value` or the `crp_unit` of `crp_original` turned 12 mg/L into 120,
without an issue, also in 0.5.0.

**Cause.** A field with the value's name, and a long file's bare `unit`, were applied without a comparison with the
declared unit.

**Fix.** Every disagreement is reported. The field still wins over the `unit` setting, which is a default, if it
directly follows the value or no other field may own it (`overridden_unit`). Otherwise, and against a header's unit or a
second unit field, the cell is missing (`ambiguous_unit`). Each decision depends on the header and one record.

**Cost.** `crp,crp_date,crp_unit` with a `unit` setting, which 0.5.0 converted, needs `unit_source` for the cells in
another unit: its header cannot be told from `crp,crp_original,crp_unit`.

**Tests.** `TestImpliedUnitFieldDoesNotSilentlyOverrideDeclaredUnit`.
