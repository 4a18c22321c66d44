package records

import (
	"cmp"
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

// selectDefaultUnit returns the unit of the cells that name none.
func (e *cellEncoder) selectDefaultUnit(headerUnit string) string {
	if e.isUnit(headerUnit) {
		return headerUnit
	}
	return cmp.Or(e.rule.Unit, headerUnit)
}

// isOtherUnit reports whether a whole cell is a unit other than the default, as in a second header row. That
// row cannot set the unit, because it may be one patient's record.
func (e *cellEncoder) isOtherUnit(text string) bool {
	unit := removeEnclosure(strings.TrimPrefix(cleanText(text), "in "), "(", ")")
	conversion, isKnown := e.findConversion(unit)
	return e.isUnit(unit) && (!isKnown || conversion != e.defaultConversion)
}
