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
	// possibleUnitSuffix is for a field named Unit beside a value that has a default unit. It may hold a ward.
	possibleUnitSuffix = "\x00possible unit"
	// ignoredUnitSuffix is for a unit field that may belong to another value. It is only reported.
	ignoredUnitSuffix = "\x00ignored unit"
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
	units, possibleUnits, ignoredUnits, comparators []source.Cell
	// mayHoldInitials marks comparators that are read under operatorSuffix.
	mayHoldInitials bool
	// statuses is set for the results of a long file.
	statuses []source.Cell
}

// getQualifiers prefers the fields that the mapping names to those that the header implies.
func (in *input) getQualifiers(block *source.Block, valueName, unitName, comparatorName string) qualifiers {
	fields := qualifiers{
		ignoredUnits:  in.getCells(block, cmp.Or(unitName, valueName)+ignoredUnitSuffix),
		units:         in.getCells(block, cmp.Or(unitName, valueName+unitSuffix)),
		possibleUnits: in.getCells(block, cmp.Or(unitName, valueName)+possibleUnitSuffix),
		comparators:   in.getCells(block, cmp.Or(comparatorName, valueName+comparatorSuffix)),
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
	hasUnitSetting := false
	hasHeaderUnit := quantity.IsRatio(value.headerUnit)
	stem := source.RemoveValueWord(value.name)
	names := []string{value.name, stem}
	for _, column := range in.schema.Columns {
		rule := in.mapping.Columns[column.Name]
		if column.IsNumeric() && rule.Source == value.name && rule.getStartDate() == "" {
			isNumeric = true
			lacksUnit = lacksUnit || (column.Unit != "" && rule.Unit == "" && value.headerUnit == "")
			needsUnit = needsUnit || column.Unit != "" || rule.Factors != nil
			hasUnitSetting = hasUnitSetting || rule.Unit != ""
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
	// A qualifier that has only the schema column's name may belong to another field, such as crp_original.
	isColumnName := func(name string) bool { return name != value.name && name != stem }
	unitIndex, unitOwner := findFirstQualifier(header, names, source.UnitWords)
	isDoubtful := unitOwner == stem && hasHeaderUnit && header.HasOtherField(stem, value.headerIndex)
	if isColumnName(unitOwner) {
		isDoubtful = hasHeaderUnit || hasUnitSetting ||
			header.FollowsOtherField(unitIndex, unitOwner, value.headerIndex)
	}
	ignoredIndex := -1
	if isDoubtful {
		ignoredIndex, unitIndex = unitIndex, -1
	}
	suffix := unitSuffix
	if unitIndex < 0 && (lacksUnit || needsUnit) && header.HasUnitAfter(value.headerIndex) {
		unitIndex = value.headerIndex + 1
		if !lacksUnit {
			suffix = possibleUnitSuffix
		}
	}
	if unitIndex < 0 && isLongValue {
		unitIndex = header.FindQualifier("", source.UnitWords)
	}
	if unitIndex < 0 {
		unitIndex, suffix = ignoredIndex, ignoredUnitSuffix
	}
	// A field that the schema reads under its own name, such as a care unit, is no qualifier.
	isUnread := func(index int) bool {
		isMatch := func(name string) bool { return slices.Contains(header.Find(name), index) }
		return index >= 0 && !slices.ContainsFunc(in.mapping.listFields(in.schema), isMatch)
	}
	if isUnread(unitIndex) {
		fields = append(fields, locatedField{name: value.name + suffix, headerIndex: unitIndex})
	}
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

// findFirstQualifier returns the index of the qualifier of the first of names that has one, or -1, and that name.
func findFirstQualifier(header source.Header, names, words []string) (int, string) {
	for _, name := range names {
		if index := header.FindQualifier(name, words); index >= 0 {
			return index, name
		}
	}
	return -1, ""
}

// getUnit returns the unit that the record's other fields give to a value of encoder's column, or else any text
// that may be its unit but is not applied.
func (in *input) getUnit(fields *qualifiers, row int, encoder *cellEncoder) (unit, ignoredUnit string) {
	getText := func(cells []source.Cell) string {
		if cells == nil || in.mapping.missingSet.hasCell(cells[row]) {
			return ""
		}
		return cleanText(cells[row].String())
	}
	switch text := getText(fields.possibleUnits); {
	case text == "":
		return getText(fields.units), getText(fields.ignoredUnits)
	case encoder.isUnit(text) && !encoder.mayBeWard(text):
		return text, ""
	default:
		return "", text
	}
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
