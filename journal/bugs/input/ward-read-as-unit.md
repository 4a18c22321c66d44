# Ward F was read as Fahrenheit

**Found by** a tester (a model).

**Symptom.** With `temperature (°C),Unit`, 37 °C in ward F was read as 37 °F. 0.5.0 was right.

**Cause.** Any known unit in a field named `Unit` overrode the declared one.

**Fix.** Beside a declared unit, a single letter, or an inconvertible pair such as `L/D`, is reported as `ignored_unit`
and not applied.

**Cost.** A true `F` or `g` in such a field needs `unit_source`.

[A later fix](ward-names-override-header-unit.md) narrows this rule.

**Tests.** `TestDeclaredUnitIsNotOverriddenByGuess`.
