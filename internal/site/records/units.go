package records

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/site/records/quantity"
)

// unitFactor converts one unit, in its normalized form, to the schema's.
type unitFactor struct {
	name, substance string
	factor          float64
}

func newUnitFactor(unit string, factor float64) unitFactor {
	return unitFactor{quantity.NormalizeUnit(unit), quantity.GetSubstance(unit), factor}
}

// findConversion accepts any unit if neither the schema nor the mapping names one.
func (e *cellEncoder) findConversion(unit string) (quantity.Conversion, bool) {
	if unit == "" {
		return e.defaultConversion, true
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
	return text != "" && (isKnown || quantity.IsRatio(text))
}

// wardPattern matches names of wards such as F and L/D, but no concentration such as G/L.
var wardPattern = regexp.MustCompile(`^(?i)[a-z](/[a-km-z])?$`)

// mayBeWard reports whether a unit in a field named Unit may as well be the name of a ward.
func (e *cellEncoder) mayBeWard(unit string) bool {
	if !wardPattern.MatchString(unit) {
		return false
	}
	_, isKnown := e.findConversion(unit)
	_, hasFactor := e.rule.Factors[unit]
	return !hasFactor && (len(unit) == 1 || !isKnown)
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

// isSameConversion ignores the rounding by which the factors of equal units, such as ug/mL and mg/L, differ.
func isSameConversion(first, second quantity.Conversion) bool {
	return first.Offset == second.Offset &&
		math.Abs(first.Factor-second.Factor) <= rangeTolerance*math.Abs(first.Factor)
}
