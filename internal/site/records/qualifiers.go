package records

import (
	"cmp"
	"regexp"
	"slices"

	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

// A qualifier that the header implies is read under its value field's name with one of these suffixes.
const (
	unitSuffix       = "\x00unit"
	comparatorSuffix = "\x00comparator"
	// possibleUnitSuffix is for a field named Unit after a value that has a unit setting. It may hold a ward.
	possibleUnitSuffix = "\x00possible unit"
	// secondUnitSuffix is for such a field if the value's header has a unit. It is never applied.
	secondUnitSuffix = "\x00second unit"
	// sharedUnitSuffix is for the value's unit field if another field may own it, or the header has a unit.
	sharedUnitSuffix = "\x00shared unit"
	// ignoredUnitSuffix is for a unit field that may belong to another value. It is never applied.
	ignoredUnitSuffix = "\x00ignored unit"
	// likelyUnitSuffix is for such a field that follows the value and has its stem, which a unit setting does not rule out.
	likelyUnitSuffix = "\x00likely unit"
	// namedUnitSuffix is for an unapplied field such as age_unit if nothing shows that it belongs to another value.
	namedUnitSuffix = "\x00named unit"
	// adjacentUnitSuffix is for an unapplied field named Unit after the value. It may hold a ward.
	adjacentUnitSuffix = "\x00adjacent unit"
	// operatorSuffix is for a comparator field such as crp_operator, which may hold a member of staff.
	operatorSuffix = "\x00operator"
)

var (
	initialsPattern = regexp.MustCompile(`^(\pL\.?){2,3}$`)
	// letterComparatorPattern matches the initials that also abbreviate a comparison, or one of PCORnet's null values.
	letterComparatorPattern = regexp.MustCompile(`^([lg](te?|eq?)|neq?|ca\.?|ni|unk?|ot)$`)
)

// qualifiers holds the cells that give the unit and the comparator of each value. Any may be nil.
type qualifiers struct {
	units, ignoredUnits, comparators []source.Cell
	// impliedSuffix is the suffix under which units are read, or "" if the mapping names that field.
	impliedSuffix string
	// ignoredSuffix is the suffix under which ignoredUnits are read.
	ignoredSuffix string
	// mayHoldInitials marks comparators that are read under operatorSuffix.
	mayHoldInitials bool
	// statuses is set for the results of a long file.
	statuses []source.Cell
}

// getQualifiers prefers the fields that the mapping names to those that the header implies.
func (in *input) getQualifiers(block *source.Block, valueName, unitName, comparatorName string) qualifiers {
	fields := qualifiers{
		units:       in.getCells(block, unitName),
		comparators: in.getCells(block, cmp.Or(comparatorName, valueName+comparatorSuffix)),
	}
	if unitName == "" {
		for _, suffix := range []string{ignoredUnitSuffix, adjacentUnitSuffix, namedUnitSuffix, likelyUnitSuffix} {
			if units := in.getCells(block, valueName+suffix); units != nil {
				fields.ignoredUnits, fields.ignoredSuffix = units, suffix
			}
		}
		for _, suffix := range []string{unitSuffix, possibleUnitSuffix, secondUnitSuffix, sharedUnitSuffix} {
			if units := in.getCells(block, valueName+suffix); units != nil {
				fields.units, fields.impliedSuffix = units, suffix
			}
		}
	}
	if operators := in.getCells(block, valueName+operatorSuffix); operators != nil && comparatorName == "" {
		fields.comparators, fields.mayHoldInitials = operators, true
	}
	return fields
}

// locateQualifiers finds the fields that give the unit and the comparator of a numeric field, such as
// crp_unit, or a field named Unit that follows it.
func (in *input) locateQualifiers(header source.Header, value locatedField) (fields []locatedField) {
	isLongValue := in.mapping.Long != nil && in.mapping.Long.Value[0] == value.name
	isNumeric := isLongValue
	lacksUnit := isLongValue
	needsUnit := false
	hasHeaderUnit := quantity.IsRatio(value.headerUnit)
	stem := source.RemoveValueWord(value.name)
	names := []string{value.name, stem}
	for _, column := range in.schema.Columns {
		rule := in.mapping.Columns[column.Name]
		if column.IsNumeric() && rule.Source == value.name && rule.getStartDate() == "" {
			isNumeric = true
			lacksUnit = lacksUnit || (column.Unit != "" && rule.Unit == "" && value.headerUnit == "")
			needsUnit = needsUnit || column.Unit != "" || rule.Factors != nil
			_, isConvertible := quantity.FindConversion(value.headerUnit, column.Unit)
			hasHeaderUnit = hasHeaderUnit || (value.headerUnit != "" && isConvertible)
			// If another field has the column's name, the qualifiers of that name are its own.
			if !header.HasOtherField(column.Name, value.headerIndex) {
				names = append(names, column.Name)
			}
		}
	}
	if !isNumeric {
		return nil
	}
	// A field that the schema reads under its own name, such as a care unit, is no qualifier.
	isUnread := func(index int) bool {
		isMatch := func(name string) bool { return slices.Contains(header.Find(name), index) }
		return index >= 0 && !slices.ContainsFunc(in.mapping.listFields(in.schema), isMatch)
	}
	search := unitSearch{header, value, names, isLongValue, lacksUnit, needsUnit, hasHeaderUnit}
	unitIndex, suffix := search.findAppliedField()
	if isUnread(unitIndex) {
		fields = append(fields, locatedField{name: value.name + suffix, headerIndex: unitIndex})
	}
	if index, suffix := search.findIgnoredField(unitIndex); isUnread(index) {
		fields = append(fields, locatedField{name: value.name + suffix, headerIndex: index})
	}
	// A comparator that has only the schema column's name may belong to another field, such as crp_original.
	isColumnName := func(name string) bool { return name != value.name && name != stem }
	comparatorIndex, owner := findFirstQualifier(header, names, source.ComparatorWords)
	if isColumnName(owner) && header.FollowsOtherField(comparatorIndex, owner, value.headerIndex) {
		comparatorIndex = -1
	}
	suffix = comparatorSuffix
	if comparatorIndex >= 0 && comparatorIndex == header.FindQualifier(owner, []string{"operator"}) {
		suffix = operatorSuffix
	}
	if comparatorIndex < 0 && isLongValue {
		// A field named operator alone may hold a member of staff.
		comparatorIndex = header.FindQualifier("", []string{"comparator", "operator_concept_id"})
	}
	if isUnread(comparatorIndex) {
		fields = append(fields, locatedField{name: value.name + suffix, headerIndex: comparatorIndex})
	}
	return fields
}

// unitSearch finds the unit fields that a header implies for one value.
type unitSearch struct {
	header source.Header
	value  locatedField
	// names holds the value's name, its stem, and the names of the schema columns that read it.
	names                                            []string
	isLongValue, lacksUnit, needsUnit, hasHeaderUnit bool
}

// findAppliedField returns the index of the value's own unit field, or -1, and the suffix under which it is read.
func (s unitSearch) findAppliedField() (int, string) {
	header, valueIndex, stem := s.header, s.value.headerIndex, s.names[1]
	selectSuffix := func(index int, names ...string) (int, string) {
		if s.hasHeaderUnit || (index != valueIndex+1 && header.HasRelatedField(names, valueIndex, index)) {
			return index, sharedUnitSuffix
		}
		return index, unitSuffix
	}
	if index := header.FindQualifier(s.value.name, source.UnitWords); index >= 0 {
		return selectSuffix(index, s.value.name)
	}
	if index := header.FindQualifier(stem, source.UnitWords); index >= 0 && !s.hasHeaderUnit &&
		!header.HasRelatedField([]string{stem}, valueIndex, index) {
		return index, unitSuffix
	}
	switch isAdjacent := header.HasUnitAfter(valueIndex); {
	case isAdjacent && s.lacksUnit:
		return selectSuffix(valueIndex + 1)
	case isAdjacent && s.needsUnit && s.hasHeaderUnit:
		return valueIndex + 1, secondUnitSuffix
	case isAdjacent && s.needsUnit:
		return valueIndex + 1, possibleUnitSuffix
	case s.isLongValue:
		return selectSuffix(header.FindQualifier("", source.UnitWords), stem, "unit")
	}
	return -1, ""
}

// findIgnoredField is findAppliedField for another field that may hold the value's unit.
func (s unitSearch) findIgnoredField(appliedIndex int) (int, string) {
	nextIndex := s.value.headerIndex + 1
	index, owner := findFirstQualifier(s.header, s.names, source.UnitWords)
	hasValueName := owner == s.names[0] || owner == s.names[1]
	switch {
	case (index == appliedIndex && hasValueName) || appliedIndex == nextIndex:
	case index >= nextIndex && hasValueName && !s.hasHeaderUnit:
		return index, likelyUnitSuffix
	case index >= 0 && index != appliedIndex:
		if s.header.HasOtherField(owner, s.value.headerIndex) || hasAgeUnitInName(s.value.name) {
			return index, ignoredUnitSuffix
		}
		return index, namedUnitSuffix
	case s.header.HasUnitAfter(s.value.headerIndex):
		return nextIndex, adjacentUnitSuffix
	case s.isLongValue && s.header.StartsWithUnitWord(nextIndex):
		return nextIndex, ignoredUnitSuffix
	}
	return -1, ""
}

// findFirstQualifier returns the index of the qualifier of the first of names that has one, or -1, and that name.
func findFirstQualifier(header source.Header, names, words []string) (int, string) {
	for _, name := range names {
		if index := header.FindQualifier(name, words); index >= 0 {
			return index, name
		}
	}
	return -1, ""
}

// getUnitText returns "" if cells is nil or the cell at row is missing.
func (in *input) getUnitText(cells []source.Cell, row int) string {
	if cells == nil || in.mapping.missingSet.hasCell(cells[row]) {
		return ""
	}
	return cleanText(cells[row].String())
}

// getUnit returns the unit that the record's other fields give to a value of encoder's column. If an implied field
// disagrees with the unit that applies otherwise, it also returns the kind of issue and that field's text.
func (in *input) getUnit(fields *qualifiers, row int, encoder *cellEncoder) (unit string, _ IssueKind, other string) {
	unit, other = in.getUnitText(fields.units, row), in.getUnitText(fields.ignoredUnits, row)
	isLikely := fields.ignoredSuffix == likelyUnitSuffix
	// A field such as age_unit holds no ward, so M and Mos are units.
	isAgeUnit := unit == "" && (isLikely || fields.ignoredSuffix == namedUnitSuffix) &&
		encoder.isUnexpectedAgeUnit(other)
	switch suffix := fields.impliedSuffix; {
	case unit == "" || (suffix != possibleUnitSuffix && suffix != secondUnitSuffix):
	case !encoder.isUnit(unit) || encoder.mayBeWard(unit):
		unit, other = "", unit
	case suffix == secondUnitSuffix:
		unit, other, isLikely = "", unit, true
	}
	switch {
	case unit == "" && !isAgeUnit && (other == "" || !encoder.isOtherUnit(other)):
	case unit == "" && !isLikely && (encoder.hasDeclaredUnit || (!isAgeUnit && encoder.isAgeUnitOrWard(other))):
		return "", IssueIgnoredUnit, other
	case unit == "":
		return "", IssueUndeclaredUnit, other
	case fields.impliedSuffix == "":
	case encoder.hasDeclaredUnit && encoder.haveDifferentConversions(unit, ""):
		if fields.impliedSuffix == sharedUnitSuffix {
			return unit, IssueAmbiguousUnit, unit
		}
		return unit, IssueOverriddenUnit, unit
	case other != "" && encoder.haveDifferentConversions(unit, other):
		return unit, IssueAmbiguousUnit, unit + " or " + other
	}
	return unit, "", ""
}

// classifyOperator returns the issue of a cell that may hold the initials of a member of staff, or "".
func (in *input) classifyOperator(cell source.Cell) IssueKind {
	text := normalizeCode(cell.String())
	censoring, isKnown := in.parseComparator(cell)
	switch {
	case (isKnown && censoring == quantity.Measured) || !initialsPattern.MatchString(text):
		return ""
	case letterComparatorPattern.MatchString(text):
		return IssueAmbiguousComparator
	}
	return IssueStaffInitials
}

// parseComparator reads a missing cell as no comparator.
func (in *input) parseComparator(cell source.Cell) (_ quantity.Censoring, isKnown bool) {
	censoring, isKnown := quantity.ParseComparator(normalizeCode(cell.String()))
	return censoring, isKnown || in.mapping.missingSet.hasCell(cell)
}

// parseStatus reads a missing cell as final.
func (in *input) parseStatus(cell source.Cell) source.Status {
	status := source.ParseStatus(cleanText(cell.String()))
	if status == source.StatusUnknown && in.mapping.missingSet.hasCell(cell) {
		return source.StatusFinal
	}
	return status
}
