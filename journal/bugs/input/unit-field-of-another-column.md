# The unit field of another result multiplied values by 10

**Found by** a tester (a model).

**Symptom.** With `crp_value,crp_unit,crp_si (mg/L)` and `source: crp_si`, 5 mg/L was read as 50, without an issue.
0.5.0 was right.

**Cause.** Qualifiers were also found under the schema column's name, unless a field had exactly that name.

**Fix.** Such a unit field applies only if neither the header nor the mapping gives a unit, and it does not follow
another field of that prefix. The second condition also holds for comparators. Another unit in a field that is passed
over is reported as `ignored_unit`.

**Cost.** `crp_first,crp_date,crp_unit` needs `unit_source`, as in 0.5.0.

[A later fix](unit-of-original-applied-to-converted.md) narrows this rule.

**Tests.** `TestDeclaredUnitIsNotOverriddenByGuess`.
