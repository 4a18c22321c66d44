package records

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

// agePattern matches the names of a patient's age, whose unit is years if its maximum is a human lifespan.
var agePattern = regexp.MustCompile(`(?i)^(patient_)?age(_at_[a-z]+)?$`)

// unitFactor converts one unit, in its normalized form, to the schema's.
type unitFactor struct {
	name, substance string
	factor          float64
}

func newUnitFactor(unit string, factor float64) unitFactor {
	return unitFactor{quantity.NormalizeUnit(unit), quantity.GetSubstance(unit), factor}
}

// cellUnit is the unit of a number that names none itself. It is unusable if it has an issue.
type cellUnit struct {
	quantity.Conversion
	text  string
	issue IssueKind
	// variant is the canonical name of a unit that the column has nothing to convert to.
	variant string
}

type unitKey struct {
	columnIndex int
	*field
	text string
}

// setUnits selects the unit of the column, and that of the cells that name none.
func (e *cellEncoder) setUnits(value *field) error {
	e.targetUnit, e.defaultUnit = e.column.Unit, cellUnit{Conversion: quantity.Identity}
	if e.targetUnit == "" && e.rule.time != nil {
		e.targetUnit = getTimeUnit(e.rule.time)
	}
	if e.targetUnit == "" && agePattern.MatchString(e.column.Name) && 60 <= e.column.Max && e.column.Max <= 150 {
		e.targetUnit = "years"
	} else if e.targetUnit == "" && e.rule.Factors == nil {
		e.targetUnit = e.rule.Unit
	}
	for unit, factor := range e.rule.Factors {
		e.factors = append(e.factors, newUnitFactor(unit, factor))
	}
	if !e.readsNumbers() {
		return nil
	}
	headerUnit := strings.TrimPrefix(strings.TrimSpace(value.headerUnit), "in ")
	if e.rule.time != nil {
		if err := e.checkNamedTimeUnit(headerUnit); err != nil {
			return err
		}
		headerUnit = cmp.Or(findNamedTimeUnit(headerUnit), headerUnit) // As in "(minutes since admission)".
	}
	if e.acceptsAnyUnit() && isEvidentUnit(headerUnit) {
		e.defaultUnit.text = headerUnit
		e.defaultUnit.variant = cmp.Or(quantity.Canonicalize(headerUnit), quantity.NormalizeUnit(headerUnit))
		return nil
	}
	// Other text in brackets is a remark, unless the schema's unit needs a conversion.
	if _, isKnown := e.findConversion(headerUnit); e.column.Unit == "" && !isEvidentUnit(headerUnit) &&
		(!isKnown || e.acceptsAnyUnit()) {
		headerUnit = ""
	}
	if e.declaredUnit = cmp.Or(e.rule.Unit, headerUnit); e.declaredUnit == "" {
		var err error
		if e.declaredUnit, err = e.findFieldTimeUnit(value); err != nil {
			return err
		}
	}
	conversion, isKnown := e.findConversion(e.declaredUnit)
	if !isKnown {
		return fmt.Errorf("unit %q has no known conversion to %q; in the mapping, set the column's factors or unit",
			e.declaredUnit, e.targetUnit)
	}
	e.defaultUnit.Conversion, e.hasHeaderUnit = conversion, e.rule.Unit == "" && headerUnit != ""
	if stated, isKnown := e.findConversion(headerUnit); (isKnown && !isSameConversion(stated, conversion)) ||
		(!isKnown && quantity.IsKnownUnit(headerUnit) && quantity.IsRatio(headerUnit)) {
		return fmt.Errorf("the header says %q, but the mapping says unit: %s; if the header is right, remove that "+
			"setting. Otherwise replace it by factors: {%[1]q: MULTIPLIER}", headerUnit, e.rule.Unit)
	}
	return nil
}

// readsNumbers reports whether the cells are numbers, which may have a unit.
func (e *cellEncoder) readsNumbers() bool {
	return (e.column.IsNumeric() || (e.rule.time != nil && e.column.Values == nil)) && e.rule.getStartDate() == ""
}

func isEvidentUnit(text string) bool { return quantity.IsKnownUnit(text) || quantity.IsRatio(text) }

// acceptsAnyUnit reports whether neither the schema nor the mapping says which unit the column has.
func (e *cellEncoder) acceptsAnyUnit() bool { return e.targetUnit == "" && len(e.factors) == 0 }

// findConversion returns the default conversion for "".
func (e *cellEncoder) findConversion(unit string) (quantity.Conversion, bool) {
	if unit == "" || e.acceptsAnyUnit() {
		return e.defaultUnit.Conversion, true
	}
	if factor, exists := e.rule.Factors[unit]; exists {
		return quantity.Conversion{Factor: factor}, true
	}
	if factors := e.listFactors(unit); len(factors) > 0 {
		return quantity.Conversion{Factor: factors[0]}, slices.Min(factors) == slices.Max(factors)
	}
	return quantity.FindConversion(unit, e.targetUnit)
}

// listFactors returns the factors of the units with the same name and annotation, or else of all that unit may mean.
func (e *cellEncoder) listFactors(unit string) []float64 {
	if len(e.factors) == 0 {
		return nil
	}
	var equal, similar []float64
	given, target := newUnitFactor(unit, 0), newUnitFactor(e.targetUnit, 1)
	for _, listed := range e.factors {
		if listed.name == given.name && listed.substance == given.substance {
			equal = append(equal, listed.factor)
		} else if listed.name == given.name && quantity.MaySubstancesMatch(listed.substance, given.substance) {
			similar = append(similar, listed.factor)
		}
	}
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

// isSameConversion ignores the rounding by which the factors of equal units, such as ug/mL and mg/L, differ.
func isSameConversion(first, second quantity.Conversion) bool {
	return first.Offset == second.Offset &&
		math.Abs(first.Factor-second.Factor) <= rangeTolerance*math.Abs(first.Factor)
}

// resolveUnit reads the current record's unit field. One that the mapping does not name must agree with the header.
// In a long file it must also agree with the unit setting, because it may describe the result before a conversion.
func (r *recordEncoder) resolveUnit(column *columnEncoder) cellUnit {
	cell := r.getCell(column.unit)
	if *cell == blankCell {
		return column.defaultUnit
	}
	return r.units.getValue(unitKey{column.index, column.unit, cell.String()}, func() cellUnit {
		if r.mapping.missingSet.hasCell(*cell) {
			return column.defaultUnit
		}
		unit := cellUnit{text: cleanText(cell.String())}
		conversion, isKnown := column.findConversion(unit.text)
		isImplied := column.unit.name == unitKind.getImpliedName(column.value.name)
		hasDefaultUnit := column.declaredUnit != "" && column.column.Unit != "" && column.rule.Codes != nil
		mustAgree := isImplied && (column.hasHeaderUnit || hasDefaultUnit)
		switch unit.Conversion = conversion; {
		case !isKnown:
			unit.issue = IssueUnexpectedUnit
		case column.acceptsAnyUnit():
			unit.variant = quantity.Canonicalize(unit.text)
		case mustAgree && !isSameConversion(conversion, column.defaultUnit.Conversion):
			unit.issue = IssueAmbiguousUnit
		}
		return unit
	})
}

// skipUnitRow reports whether a row of block holds units, and no number, category or key with a digit. It may also be
// one patient's record, so a unit that does not apply is an issue and never an error. fileIndex is that of block.
func (e *fileEncoder) skipUnitRow(block *source.Block, row, fileIndex int, keys [][]source.Cell, issues issueLog) bool {
	if slices.ContainsFunc(keys, func(cells []source.Cell) bool {
		return cells[row].IsNumber || strings.ContainsAny(cells[row].Text, "0123456789")
	}) {
		return false
	}
	hasUnit, settings := false, []string(nil)
	for _, column := range e.fieldColumns {
		if column.value.fileIndex != fileIndex {
			continue
		}
		cell := &block.Columns[column.value.index][row]
		if column.column.Type == schema.TypeImage || column.isReadable(cell) {
			return false
		}
		unit := strings.TrimPrefix(cleanText(cell.Text), "in ")
		unit = removeEnclosure(removeEnclosure(unit, "(", ")"), "[", "]")
		if column.column.IsNumeric() && column.rule.getStartDate() == "" && !isMissingCell(*cell) &&
			isEvidentUnit(unit) {
			hasUnit = true
			conversion, isKnown := column.findConversion(unit)
			if column.acceptsAnyUnit() || !isKnown || !isSameConversion(conversion, column.defaultUnit.Conversion) {
				settings = append(settings, fmt.Sprintf("%s: {unit: %q}", column.column.Name, unit))
			}
		}
	}
	if settings != nil {
		issues.addIssue(IssueUnitRow, "", block.Lines[row], "columns: {"+strings.Join(settings, ", ")+"}")
	}
	return hasUnit
}
