# `>1,000` was read as 2

**Found by** the independent check of 0.5.0 (a model), in the privacy area.

**Symptom.** In a range of 0 to 250, the highest result became one of the lowest, with "No action is needed".

**Cause and fix.** The range selected between 1000 and 1.000, but a detection limit may lie beyond the range. It now
excludes no reading on the limit's own side, so the cell is ambiguous. Where the range does select the reading of a
measurement, `assumed_decimal` reports it.

**Cost.** None.

**Tests.** `TestRangeDoesNotSilentlySelectDecimalMark`.
