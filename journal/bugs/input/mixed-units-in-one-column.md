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

- Units outside the known spellings, or of unrelated dimensions, are not compared.
- One unit throughout is still accepted. Nothing distinguishes a wrong `x (months)` from a correct `Stay (days)`, for which
  `TestUnitlessColumnAcceptsAConsistentUnit` requires no issue. `TestUnitOfAColumnWithoutOneIsReported` is expected to fail.

**Open.** `site train` does not refuse. Neither of these refusals was built:

- An exact one lets one patient's unit decide whether training succeeds.
- A noisy one is private: count each patient under one unit, and take the smaller count of two conflicting units as
  misread. But it refuses a correct export that 0.5.0 trains on: `drug`, `dose` and `dose_unit`, with one drug in `ug` and
  another in `mg`. Only the meaning of the columns tells that from two wards that weigh in `kg` and `lb`. A long file, or
  one file for each drug, can hold the same records. This is the fix to build if such exports may be required to
  list `factors`, as they already must to pass `site check`.

**Tests.** `mixed_units_test.go` and `TestAmbiguousInputFailsSiteCheck`. `TestMixedUnitsAreNotTrainedOn` is expected to fail.
