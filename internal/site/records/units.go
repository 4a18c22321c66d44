package records

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

// unknownUnit has no conversion to any unit.
const unknownUnit = "\x00"

// unitFactor converts one unit, in its normalized form, to the schema's.
type unitFactor struct {
	name, substance string
	factor          float64
}

func newUnitFactor(unit string, factor float64) unitFactor {
	return unitFactor{quantity.NormalizeUnit(unit), quantity.GetSubstance(unit), factor}
}

// findConversion accepts any unit if neither the schema nor the mapping names one, except that an age needs a
// factor for a unit other than ageUnit.
func (e *cellEncoder) findConversion(unit string) (quantity.Conversion, bool) {
	if unit == "" {
		return e.defaultConversion, true
	}
	if e.ageUnit != "" && len(e.factors) == 0 {
		if ageUnit := parseAgeUnit(unit); ageUnit != "" || unit == unknownUnit {
			return quantity.Identity, ageUnit == e.ageUnit || (ageUnit == "years" && mayEndInEventName(e.column))
		}
	}
	if len(e.factors) == 0 && (e.column.Unit == "" || e.column.Unit == unit) {
		return quantity.Identity, true
	}
	if factor, exists := e.rule.Factors[unit]; exists {
		return quantity.Conversion{Factor: factor}, true
	}
	if factors := e.listFactors(unit); len(factors) > 0 {
		return quantity.Conversion{Factor: factors[0]}, slices.Min(factors) == slices.Max(factors)
	}
	return quantity.FindConversion(unit, e.column.Unit)
}

// listFactors returns the factors of the units with the same name and annotation, or else of all that unit may mean.
func (e *cellEncoder) listFactors(unit string) []float64 {
	if len(e.factors) == 0 {
		return nil
	}
	var equal, similar []float64
	given := newUnitFactor(unit, 0)
	for _, listed := range e.factors {
		if listed.name == given.name && listed.substance == given.substance {
			equal = append(equal, listed.factor)
		} else if listed.name == given.name && quantity.MaySubstancesMatch(listed.substance, given.substance) {
			similar = append(similar, listed.factor)
		}
	}
	target := e.schemaFactor
	switch {
	case equal != nil:
		return equal
	case target.name != given.name || !quantity.MaySubstancesMatch(target.substance, given.substance):
		return similar
	case target.substance == given.substance:
		return []float64{target.factor}
	}
	return append(similar, target.factor)
}

// isUnit tells a unit from other text in its position, such as a specimen or a ward.
func (e *cellEncoder) isUnit(text string) bool {
	_, isKnown := e.findConversion(text)
	return text != "" && (isKnown || quantity.IsRatio(text) || e.isEvidentAgeUnit(text))
}

// wardPattern matches names of wards such as F and L/D, but no concentration such as G/L.
var wardPattern = regexp.MustCompile(`^(?i)[a-z](/[a-km-z])?$`)

// mayBeWard reports whether a unit in a field named Unit may as well be the name of a ward. So may any capitalized
// text, such as DAY or CC/ICU, except a quotient of two known units.
func (e *cellEncoder) mayBeWard(unit string) bool {
	_, hasFactor := e.rule.Factors[unit]
	initial, _ := utf8.DecodeRuneInString(unit)
	return !hasFactor && (wardPattern.MatchString(unit) || (unicode.IsUpper(initial) && !quantity.IsKnownRatio(unit)))
}

// haveDifferentConversions reports whether both units are known, and give different values. "" is the default unit.
func (e *cellEncoder) haveDifferentConversions(firstUnit, secondUnit string) bool {
	first, isFirstKnown := e.findConversion(firstUnit)
	second, isSecondKnown := e.findConversion(secondUnit)
	return isFirstKnown && isSecondKnown && !isSameConversion(first, second)
}

// dependsOnUnit reports whether a readable cell is a number without a unit of its own, and has no replacement.
func (e *cellEncoder) dependsOnUnit(cell *source.Cell) bool {
	_, issue := e.encodeCell(cell, unknownUnit, quantity.Measured)
	return issue == IssueUnexpectedUnit
}

// selectDefaultUnit returns the unit of the cells that name none.
func (e *cellEncoder) selectDefaultUnit(headerUnit string) string {
	return cmp.Or(e.rule.Unit, headerUnit)
}

// reportHeaderUnits adds an issue for each header whose unit the mapping overrides.
func (e *blockEncoder) reportHeaderUnits(issues issueLog) {
	for _, encoder := range e.cellEncoders {
		name := encoder.rule.Source
		if len(encoder.rule.Codes) > 0 {
			name = e.mapping.Long.Value[0]
		}
		origin := e.fieldsByName[name]
		if !encoder.column.IsNumeric() || encoder.rule.getStartDate() != "" || !encoder.isOtherUnit(origin.headerUnit) {
			continue
		}
		kind := IssueIgnoredUnit
		if _, isKnown := encoder.findConversion(origin.headerUnit); isKnown {
			kind = IssueConflictingUnit
		}
		issues.addIssue(kind, encoder.column.Name, 0, origin.headerUnit+" in "+origin.file.path)
	}
}

// isOtherUnit reports whether a whole cell is a unit other than the default, as in a second header row. That
// row cannot set the unit, because it may be one patient's record.
func (e *cellEncoder) isOtherUnit(text string) bool {
	unit := removeEnclosure(strings.TrimPrefix(cleanText(text), "in "), "(", ")")
	conversion, isKnown := e.findConversion(unit)
	return e.isUnit(unit) && (!isKnown || !isSameConversion(conversion, e.defaultConversion))
}

// unitCell is a cell of a numeric column that holds only a unit.
type unitCell struct {
	row, columnIndex int
	text             string
}

// reportUnitCells tells a row of units from a patient's text such as s/d. Such a row has no readable cell, and
// precedes the records that have one or lacks a patient ID. Only the local report depends on the difference.
func (e *blockEncoder) reportUnitCells(encoded *encodedBlock) {
	if encoded.unitCells == nil {
		return
	}
	isReadable := func(row int) bool {
		for index, encoder := range e.cellEncoders {
			if encoder.column.Type != schema.TypeImage && encoded.columns[index][row] != encoder.missingCode {
				return true
			}
		}
		return false
	}
	firstReadableRow := 0
	for firstReadableRow < len(encoded.lines) && !isReadable(firstReadableRow) {
		firstReadableRow++
	}
	for _, cell := range encoded.unitCells {
		kind := IssueUnreadableNumber
		lacksID := encoded.patientIDs != nil && encoded.patientIDs[cell.row] == ""
		if cell.row < firstReadableRow || (lacksID && !isReadable(cell.row)) {
			kind = IssueUnitRow
		}
		e.addCellIssue(encoded, kind, cell.row, cell.columnIndex, cell.text)
		// Later lines may have added the issue already.
		if issue := encoded.issues[issueKey{kind, e.cellEncoders[cell.columnIndex].column.Name}]; issue != nil {
			issue.FirstLine = min(issue.FirstLine, encoded.lines[cell.row])
		}
	}
}

// isSameConversion ignores the rounding by which the factors of equal units, such as ug/mL and mg/L, differ.
func isSameConversion(first, second quantity.Conversion) bool {
	return first.Offset == second.Offset &&
		math.Abs(first.Factor-second.Factor) <= rangeTolerance*math.Abs(first.Factor)
}
