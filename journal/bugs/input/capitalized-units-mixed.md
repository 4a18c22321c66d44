# Capitalized units are mixed without an issue

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The field `Unit` after a column without a schema unit held `Kg` and `Lbs`. Both values entered the column without any issue,
and `site check` exited with 0. `kg` and `lbs` fail it. The reference promises `mixed_units` or `ignored_unit`. This is no regression.

**Cause.** `logStatedUnit` discards every capitalized unit for which `mayBeWard` is true.

**Fix.** Such units are compared too. A conflict with one is `ignored_unit`, which fails no command, because the text may be a ward.
No value changes.

**Cost.** Two wards that are spelled like conflicting units, such as `MO` and `HRS`, get that issue too.

**Limit.** One letter, such as `C` or `F`, and `DAY` are still taken for wards.

**Tests.** `TestCapitalizedMixedUnitsAreReported`, `TestConflictWithAPossibleWardIsIgnoredUnit`.
`TestMixedUnitsThatLookLikeWardsAreReported` shows the limit, and is expected to fail.

## In 0.7.0

[Declared input](../../declared-input.md) deleted both tests and the known issue, but counted only quotients in such a field. The
[review of the known issues](../../known-issues-review.md) found `C` and `F`, and also `Kg` and `Lbs`, mixed again without an issue. Any known
unit beside a column without a schema unit now counts toward `mixed_units`, and so does a quotient in any field `Unit`. That is the evidence
that puts a column with a unit in doubt. Wards named `C` and `F` need `ignore`. **Test:** `TestMixedUnitsOfAFieldNamedUnitAreCounted`.
