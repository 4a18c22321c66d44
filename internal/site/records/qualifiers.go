package records

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/source"
)

// qualifierKind describes the fields that give the unit or the comparator of a value.
type qualifierKind struct {
	// name is also the key under long. An implied field is read as its value's name, a NUL and name.
	name string
	// pattern matches a name in snake case, and captures what precedes and follows the qualifying word.
	pattern   *regexp.Regexp
	getSource func(ColumnMapping) string
	getShared func(*LongLayout) string
}

var (
	unitKind = qualifierKind{
		"unit",
		regexp.MustCompile(`^(?:(.*)_)?(?:units?|einheit|unit[eé]|unidad|uom)(?:_source_value)?(?:_(.*))?$|^(.*)uom$`),
		func(rule ColumnMapping) string { return rule.UnitSource },
		func(long *LongLayout) string { return long.Unit },
	}
	comparatorKind = qualifierKind{
		"comparator", regexp.MustCompile(`^(?:(.*)_)?(?:comparator|operator(?:_concept_id)?)(?:_(.*))?$`),
		func(rule ColumnMapping) string { return rule.ComparatorSource },
		func(long *LongLayout) string { return long.Comparator },
	}
	wordBoundaryPattern = regexp.MustCompile(`(\p{Ll})(\p{Lu})|(\pL)(\d)|[^\pL\d]+`)
	// otherStemPattern matches the rest of a name that means a ward or an identifier, as in care_unit or unit_concept_id.
	otherStemPattern = regexp.MustCompile(`care|nursing|hospital|ward|icu|admi[st]|discharge|stay|id$`)
	// plainValuePattern matches the names of a long file's only result, to which a field named unit belongs.
	plainValuePattern = regexp.MustCompile(`^(lab|numeric|result)?(value|result|wert)(num|asnumber|numeric)?$`)
)

func (k qualifierKind) getImpliedName(valueName string) string { return valueName + "\x00" + k.name }

// findStem returns the normalized name of a qualifier without its qualifying word.
func (k qualifierKind) findStem(name string) (stem string, isQualifier bool) {
	name = strings.Trim(strings.ToLower(wordBoundaryPattern.ReplaceAllString(name, "${1}${3}_${2}${4}")), "_")
	if parts := k.pattern.FindStringSubmatch(name); parts != nil {
		return source.NormalizeName(strings.Join(parts[1:], "")), true
	}
	return "", false
}

// numericValue is a field that holds numbers, for which the mapping names no qualifier of some kind.
type numericValue struct {
	*field
	// names holds the normalized names of the field and of its column.
	names  []string
	isLong bool
	// setting is the mapping line that names its qualifier, with a verb for that.
	setting string
}

func (in *input) listUnqualifiedValues(fields []*field, kind qualifierKind) (values []numericValue) {
	for _, located := range fields {
		index := slices.IndexFunc(in.schema.Columns, func(column schema.Column) bool {
			rule := in.mapping.Columns[column.Name]
			isLong := rule.Codes != nil && in.mapping.Long.Value[0] == located.name &&
				kind.getShared(in.mapping.Long) == ""
			return column.IsNumeric() && rule.getStartDate() == "" && kind.getSource(rule) == "" &&
				(rule.Source == located.name || isLong)
		})
		if index < 0 {
			continue
		}
		name := in.schema.Columns[index].Name
		value := numericValue{located, []string{source.NormalizeName(located.name), source.NormalizeName(name)},
			in.mapping.Columns[name].Codes != nil, "columns: {" + name + ": {" + kind.name + "_source: %q}}"}
		if value.isLong {
			value.setting = "long: {" + kind.name + ": %q}"
		}
		values = append(values, value)
	}
	return values
}

// locateQualifiers returns the fields such as crp_unit whose name says which of fields they qualify. It refuses any
// other that may qualify one of them, because only the site knows whether it does.
func (in *input) locateQualifiers(table *source.Table, fields []*field) (qualifiers []*field, _ error) {
	isClaimed := map[int]bool{}
	for _, name := range slices.Concat(in.mapping.listFields(in.schema), in.mapping.Ignore) {
		for _, index := range table.Header.Find(name) {
			isClaimed[index] = true
		}
	}
	for _, kind := range []qualifierKind{unitKind, comparatorKind} {
		values := in.listUnqualifiedValues(fields, kind)
		// A second qualifier of one value is refused too.
		for index, name := range table.Header {
			stem, isQualifier := kind.findStem(name)
			if !isQualifier || isClaimed[index] || len(values) == 0 {
				continue
			}
			owner, isImplied := findOwner(table.Header, index, stem, values)
			if owner == nil {
				continue
			}
			implied := &field{name: kind.getImpliedName(owner.name), headerIndex: index}
			isRepeated := slices.ContainsFunc(qualifiers, func(other *field) bool { return other.name == implied.name })
			if !isImplied || isRepeated {
				return nil, fmt.Errorf(
					"the field %q may hold the %s of %q; if it does, add to the mapping: "+owner.setting+
						". Otherwise add: ignore: [%[1]q]",
					name,
					kind.name,
					owner.name,
					name,
				)
			}
			implied.mayHoldInitials = strings.Contains(strings.ToLower(name), "operator")
			qualifiers = append(qualifiers, implied)
		}
	}
	return qualifiers, nil
}

// findOwner returns the value that the qualifier at index may belong to, or nil, and whether its stem says so.
func findOwner(header source.Header, index int, stem string, values []numericValue) (_ *numericValue, isImplied bool) {
	var related, preceding, long *numericValue
	for position := range values {
		value := &values[position]
		isPlain := value.isLong && plainValuePattern.MatchString(value.names[0]) &&
			(stem == "" || plainValuePattern.MatchString(stem))
		if stem == value.names[0] || isPlain {
			return value, true
		}
		isRelated := func(name string) bool { return strings.Contains(name, stem) || strings.Contains(stem, name) }
		if stem != "" && !isDigits(stem) && slices.ContainsFunc(value.names, isRelated) {
			related = cmp.Or(related, value)
		}
		if value.headerIndex == index-1 {
			preceding = value
		}
		if value.isLong {
			long = value
		}
	}
	switch {
	case otherStemPattern.MatchString(stem) && (related == nil || strings.HasSuffix(stem, "id")):
		return nil, false
	case isDigits(stem): // Unit.2 repeats a name, but Unit2 may be a ward.
		return cmp.Or(preceding, long), false
	case stem != "" && header.Find(stem) != nil: // It belongs to that field, unless a value was derived from it.
		return cmp.Or(related, long), false
	}
	return cmp.Or(related, preceding, long, &values[0]), false
}
