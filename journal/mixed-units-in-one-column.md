# Values in different units entered one column without an issue

**Found by** an independent tester of 0.6.0 (a model), as part of [an age in months](age-in-months-read-as-years.md).

**Symptom.** For a column `x` without a unit in the schema, 2 `years` and 24 `months` in `x_unit` were read as 2 and 24, and
`site check` reported nothing.

**Cause.** `findConversion` accepts any unit for such a column, and nothing compared the units of two records.

**Fix.** Each block lists the stated units of those columns, and `reportMixedUnits` compares them across blocks and files. Units
that are known to differ are `mixed_units`, which fails `site check` until the mapping has `factors`. The values cannot be
converted: the schema names no target, and taking it from another record would let one patient change another's rows.

**Cost.** One map lookup for each cell of such a column that has a unit. A result counts even if an earlier one takes precedence,
but not [if it is withdrawn](withdrawn-unit-fails-check.md).

**Limits.**

- `site train` does not refuse. One patient can cause the issue, so it changes neither rows nor `Losses`.
- Units outside the known spellings, or of unrelated dimensions, are not compared.
- One unit throughout is still accepted. Nothing distinguishes a wrong `x (months)` from a correct `Stay (days)`, for which
  `TestUnitlessColumnAcceptsAConsistentUnit` requires no issue. `TestUnitOfAColumnWithoutOneIsReported` is expected to fail.

**Tests.** `mixed_units_test.go` and `TestAmbiguousInputFailsSiteCheck`.
