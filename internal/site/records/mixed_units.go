package records

import (
	"slices"

	"cirrus.example/cirrus/internal/site/records/quantity"
)

// statedUnit is a unit in a column that converts none. Its kind is the issue to report if it conflicts with another.
type statedUnit struct {
	issueKey
	unit string
}

// unitUsage counts the cells of one block that have a statedUnit.
type unitUsage struct {
	statedUnit
	firstLine, cellCount int
}

// unitLog lists the units of one block in the order of their first cells.
type unitLog struct {
	usages        []unitUsage
	indexesByUnit map[statedUnit]int
}

func (l *unitLog) addUnit(kind IssueKind, column string, line int, unit string) {
	if unit == "" {
		return
	}
	key := statedUnit{issueKey{kind, column}, unit}
	index, exists := l.indexesByUnit[key]
	if !exists {
		index = len(l.usages)
		l.indexesByUnit[key] = index
		l.usages = append(l.usages, unitUsage{statedUnit: key, firstLine: line})
	}
	l.usages[index].cellCount++
}

// logStatedUnit logs the unit of a readable cell if its column has no schema unit and no factors. unit is the result
// of getUnit. A field that may describe another value is logged under IssueIgnoredUnit, which fails no command.
func (e *blockEncoder) logStatedUnit(fields *qualifiers, unit string, row, columnIndex int, encoded *encodedBlock) {
	encoder := e.cellEncoders[columnIndex]
	if encoder.column.Unit != "" || len(encoder.factors) > 0 || !encoder.column.IsNumeric() || encoded.isSkipped[row] {
		return
	}
	isOwnField := fields.impliedSuffix == "" || (fields.impliedSuffix == unitSuffix && !encoder.hasDeclaredUnit)
	if unit == "" && fields.ignoredUnits != nil {
		unit = e.getUnitText(fields.ignoredUnits, row)
		isAdjacent := fields.ignoredSuffix == adjacentUnitSuffix
		isOwnField = isAdjacent && !encoder.hasDeclaredUnit
		if isAdjacent && encoder.mayBeWard(unit) && (len(unit) <= maxWardCodeLength || parseAgeUnit(unit) == "") {
			unit = ""
		}
	}
	if unit == "" || !isOwnField {
		encoded.units.addUnit(IssueIgnoredUnit, encoder.column.Name, encoded.lines[row], unit)
		unit = encoder.declaredUnit
	}
	encoded.units.addUnit(IssueMixedUnits, encoder.column.Name, encoded.lines[row], unit)
}

// reportMixedUnits adds an issue for each unit of block that conflicts with an earlier one of its column. It
// compares the records of different patients, so it must change neither a row nor Losses.
func (c *collector) reportMixedUnits(block *encodedBlock) {
	for _, usage := range block.units.usages {
		if !quantity.IsKnownUnit(usage.unit) && parseAgeUnit(usage.unit) == "" {
			continue
		}
		earlier := c.consistentUnits[usage.issueKey]
		isConflicting := func(unit string) bool { return areUnitsConflicting(unit, usage.unit) }
		isSame := func(unit string) bool { return quantity.NormalizeUnit(unit) == quantity.NormalizeUnit(usage.unit) }
		if index := slices.IndexFunc(earlier, isConflicting); index >= 0 {
			c.issues.mergeIssue(&Issue{
				Kind: usage.kind, Column: usage.column, Count: usage.cellCount, FirstLine: usage.firstLine,
				FirstFile: c.findFile(c.data.RowCount()), Examples: []string{earlier[index] + " and " + usage.unit},
			})
		} else if !slices.ContainsFunc(earlier, isSame) {
			c.consistentUnits[usage.issueKey] = append(earlier, usage.unit)
		}
	}
}

// areUnitsConflicting reports whether one measurement has different numbers in the two units. It is false for
// units that may be equivalent, such as mmol/L and mEq/L.
func areUnitsConflicting(first, second string) bool {
	if firstTime, secondTime := parseAgeUnit(first), parseAgeUnit(second); firstTime != "" && secondTime != "" {
		return firstTime != secondTime
	}
	if conversion, exists := quantity.FindConversion(first, second); exists {
		return !isSameConversion(conversion, quantity.Identity)
	}
	isConvertible := func(unit, target string) bool {
		_, exists := quantity.FindConversion(unit, target)
		return exists
	}
	isMolar := func(unit string) bool { return isConvertible(unit, "mol/L") || isConvertible(unit, "Eq/L") }
	return (isConvertible(first, "g/L") && isMolar(second)) || (isMolar(first) && isConvertible(second, "g/L"))
}
