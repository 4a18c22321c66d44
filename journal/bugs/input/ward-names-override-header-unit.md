# Wards such as DAY overrode a declared unit

**Found by** an independent tester (a model).

**Symptom.** In a field `Unit` after `stay (h)`, `DAY` multiplied the value by 24, and `CC/ICU` made it missing. 0.5.0
was right.

**Cause.** [The earlier fix](ward-read-as-unit.md) excluded only single letters and pairs of them.

**Fix.** Such a field never overrides the header's unit. It overrides the `unit` setting, with a report, only by a
quotient of known units or a unit that is not capitalized.

**Cost.** A true `LB` is reported as `ignored_unit`, and needs `unit_source`. So does a unit that is no ward and
contradicts the header, which fails `site check` as `undeclared_unit`.

**Tests.** `TestWardDoesNotOverrideDeclaredUnit`.
