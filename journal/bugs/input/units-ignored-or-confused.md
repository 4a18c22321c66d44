# Units were ignored or confused

**Found by** the independent check of 0.5.0 (a model), in the input cases.

**Symptom.** Values were off by a factor of 2 to 10, without a report.

**Cause and fix.** Factors were keyed without their annotation, so `ng{DDU}` and `ng{FEU}` shared one, chosen by map
order. The `unit` setting hid a unit field and a header unit. A unit field was sought only under the name in `source`,
and `unit_source` was not read with `codes`. Now the annotation of a measure counts, while that of a count, such as
`{beats}`, does not. The first of these units applies: cell, field, setting, header. Beside a default unit, a field
named `Unit` counts only where it holds a unit, because it may hold a ward.

**Not fixed.** A row of units under the header may be one patient's record, so it cannot set the unit of the others.
`site check` fails with `unit_row`, but `site train` only warns. `TestRowOfUnitsConvertsValues` shows it.

**Cost.** A `unit` setting that [disagrees with the header](header-overrides-mapping-unit.md) fails `site check`.

**Tests.** `TestUnitsAreNeitherIgnoredNorConfused`, `TestWrongValuesThatStayInUseFailSiteCheck`.
