package records

import (
	"cmp"
	"slices"

	"cirrus.example/cirrus/internal/site/records/source"
)

// A qualifier that the header implies is read under its value field's name with one of these suffixes.
const (
	unitSuffix       = "\x00unit"
	comparatorSuffix = "\x00comparator"
)

// qualifiers holds the cells that give the unit and the comparator of each value. Either may be nil.
type qualifiers struct{ units, comparators []source.Cell }

// getQualifiers prefers the fields that the mapping names to those that the header implies.
func (in *input) getQualifiers(block *source.Block, valueName, unitName, comparatorName string) qualifiers {
	return qualifiers{
		units:       in.getCells(block, cmp.Or(unitName, valueName+unitSuffix)),
		comparators: in.getCells(block, cmp.Or(comparatorName, valueName+comparatorSuffix)),
	}
}

// locateQualifiers finds the fields that give the unit and the comparator of a numeric field, such as
// crp_unit, or a field named Unit that follows it.
func (in *input) locateQualifiers(header source.Header, value locatedField) (fields []locatedField) {
	isLongValue := in.mapping.Long != nil && in.mapping.Long.Value[0] == value.name
	isNumeric := isLongValue
	lacksUnit := isLongValue
	for _, column := range in.schema.Columns {
		rule := in.mapping.Columns[column.Name]
		if column.IsNumeric() && rule.Source == value.name && rule.getStartDate() == "" {
			isNumeric = true
			lacksUnit = lacksUnit || (column.Unit != "" && rule.Unit == "" && value.headerUnit == "")
		}
	}
	if !isNumeric {
		return nil
	}
	unitIndex := header.FindQualifier(value.name, source.UnitWords)
	if unitIndex < 0 && lacksUnit && header.HasUnitAfter(value.headerIndex) {
		unitIndex = value.headerIndex + 1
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
		fields = append(fields, locatedField{name: value.name + unitSuffix, headerIndex: unitIndex})
	}
	if index := header.FindQualifier(value.name, source.ComparatorWords); isUnread(index) {
		fields = append(fields, locatedField{name: value.name + comparatorSuffix, headerIndex: index})
	}
	return fields
}
