package records

import (
	"cmp"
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
)

// qualifiers holds the cells that give the unit and the comparator of each value. Any may be nil.
type qualifiers struct {
	units, possibleUnits, comparators []source.Cell
	// statuses is set for the results of a long file.
	statuses []source.Cell
}

// getQualifiers prefers the fields that the mapping names to those that the header implies.
func (in *input) getQualifiers(block *source.Block, valueName, unitName, comparatorName string) qualifiers {
	return qualifiers{
		units:         in.getCells(block, cmp.Or(unitName, valueName+unitSuffix)),
		possibleUnits: in.getCells(block, cmp.Or(unitName, valueName)+possibleUnitSuffix),
		comparators:   in.getCells(block, cmp.Or(comparatorName, valueName+comparatorSuffix)),
	}
}

// locateQualifiers finds the fields that give the unit and the comparator of a numeric field, such as
// crp_unit, or a field named Unit that follows it.
func (in *input) locateQualifiers(header source.Header, value locatedField) (fields []locatedField) {
	isLongValue := in.mapping.Long != nil && in.mapping.Long.Value[0] == value.name
	isNumeric := isLongValue
	lacksUnit := isLongValue
	needsUnit := false
	names := []string{value.name, source.RemoveValueWord(value.name)}
	for _, column := range in.schema.Columns {
		rule := in.mapping.Columns[column.Name]
		if column.IsNumeric() && rule.Source == value.name && rule.getStartDate() == "" {
			isNumeric = true
			lacksUnit = lacksUnit || (column.Unit != "" && rule.Unit == "" && value.headerUnit == "")
			needsUnit = needsUnit || column.Unit != "" || rule.Factors != nil
			// If another field has the column's name, the qualifiers of that name are its own.
			if matches := header.Find(column.Name); matches == nil || slices.Contains(matches, value.headerIndex) {
				names = append(names, column.Name)
			}
		}
	}
	if !isNumeric {
		return nil
	}
	unitIndex := findFirstQualifier(header, names, source.UnitWords)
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
	// A field that the schema reads under its own name, such as a care unit, is no qualifier.
	isUnread := func(index int) bool {
		isMatch := func(name string) bool { return slices.Contains(header.Find(name), index) }
		return index >= 0 && !slices.ContainsFunc(in.mapping.listFields(in.schema), isMatch)
	}
	if isUnread(unitIndex) {
		fields = append(fields, locatedField{name: value.name + suffix, headerIndex: unitIndex})
	}
	comparatorIndex := findFirstQualifier(header, names, source.ComparatorWords)
	if comparatorIndex < 0 && isLongValue {
		// A field named operator alone may hold a member of staff.
		comparatorIndex = header.FindQualifier("", []string{"comparator", "operator_concept_id"})
	}
	if isUnread(comparatorIndex) {
		fields = append(fields, locatedField{name: value.name + comparatorSuffix, headerIndex: comparatorIndex})
	}
	return fields
}

// findFirstQualifier returns the index of the qualifier of the first of names that has one, or -1.
func findFirstQualifier(header source.Header, names, words []string) int {
	for _, name := range names {
		if index := header.FindQualifier(name, words); index >= 0 {
			return index
		}
	}
	return -1
}

// getUnit returns the unit that the record's other fields give to a value of encoder's column, or "".
func (in *input) getUnit(fields *qualifiers, row int, encoder *cellEncoder) string {
	if fields.units != nil && !in.mapping.missingSet.hasCell(fields.units[row]) {
		return cleanText(fields.units[row].String())
	}
	if fields.possibleUnits != nil && !in.mapping.missingSet.hasCell(fields.possibleUnits[row]) {
		if unit := cleanText(fields.possibleUnits[row].String()); encoder.isUnit(unit) {
			return unit
		}
	}
	return ""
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
