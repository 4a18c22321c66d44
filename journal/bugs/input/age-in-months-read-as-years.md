# An age in months was read as years

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With the header `Age (months)`, or `months` in `age_unit`, 24 months became 24 years, and `site check` reported nothing.

**Cause.** `findConversion` accepted any unit for a column without one, such as `age` in the simulator's schema.

**Fix.** `inferAgeUnit` takes the likely unit from the column's name and range. Another unit of time has no conversion: a header
is refused, and a cell is missing with `unexpected_unit`, until the mapping has `factors`. The value is not converted, because the
schema may mean months. Refusing every unit would break `Age (years)` and `Stay (days)`, and a registered schema cannot gain a unit.

**Cost.** A unitless `age` of at most 150 that does mean days needs `factors: {days: 1}` if the export names that unit.

**Limit.** Other unitless columns still accept any one unit ([mixed units](mixed-units-in-one-column.md) fail `site check`),
and an age accepts a spelling that `ageUnitSpellings` lacks.
`TestUnitOfAColumnWithoutOneIsReported` is expected to fail.

**Tests.** `TestAgeInAnotherUnitIsReported` and `TestUnitlessColumnAcceptsAConsistentUnit`.
