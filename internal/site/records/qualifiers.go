package records

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

// maxDistantFactor admits grams as the unit of a weight in kilograms, but not milligrams.
const maxDistantFactor = 2000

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

// relation is the evidence in a header that a field qualifies a value.
type relation int

const (
	relationNone relation = iota
	// relationBare is a field such as Unit elsewhere in the header, and relationDistant one such as dose_unit.
	relationBare
	relationDistant
	// relationAdjacent is a bare field after the value, or any in a long file. relationTrailing precedes no value.
	relationAdjacent
	relationTrailing
	// relationNamed has a part of the value's name, and relationImplied leaves no doubt.
	relationNamed
	relationImplied
)

// candidate is a field that may qualify a value. Its cell in each record decides whether that matters.
type candidate struct {
	*field
	relation relation
	// settings holds the two mapping lines that settle it.
	kindName, settings string
}

// locateQualifiers returns the fields such as crp_unit whose name says which of fields they qualify, and the candidates.
func (in *input) locateQualifiers(table *source.Table, fields []*field) (qualifiers []*field) {
	isClaimed := map[int]bool{}
	for _, name := range slices.Concat(in.mapping.listFields(in.schema), in.mapping.Ignore) {
		for _, index := range table.Header.Find(name) {
			isClaimed[index] = true
		}
	}
	for _, kind := range []qualifierKind{unitKind, comparatorKind} {
		values := in.listUnqualifiedValues(fields, kind)
		for index, name := range table.Header {
			if _, isQualifier := kind.findStem(name); !isQualifier || isClaimed[index] || values == nil {
				continue
			}
			located := &field{name: "\x00" + name, headerIndex: index}
			located.mayHoldInitials = strings.Contains(strings.ToLower(name), "operator")
			relations := kind.listRelations(table.Header, index, values)
			closest := slices.Max(relations)
			for position, relation := range relations {
				value := values[position]
				isImplied := func(other *field) bool { return other.name == kind.getImpliedName(value.name) }
				if relation == relationImplied && !slices.ContainsFunc(qualifiers, isImplied) {
					located.name = kind.getImpliedName(value.name)
				} else if relation != relationNone && (relation == closest || closest < relationTrailing) {
					added := candidate{
						located,
						relation,
						kind.name,
						fmt.Sprintf(value.setting+" or ignore: [%[1]q]", name),
					}
					value.candidates = append(value.candidates, added)
				}
			}
			if closest != relationNone {
				qualifiers = append(qualifiers, located)
			}
		}
	}
	return qualifiers
}

// listRelations returns the relation of the qualifier at index to each of values.
func (k qualifierKind) listRelations(header source.Header, index int, values []numericValue) []relation {
	stem, _ := k.findStem(header[index])
	isBare := isBareStem(stem)
	isRelated := func(name string) bool { return strings.Contains(name, stem) || strings.HasPrefix(stem, name) }
	hasOtherOwner, hasPlainValue, lastBareIndex, bareCount := false, false, index, 0
	for position, name := range header {
		if other, isQualifier := k.findStem(name); !isQualifier {
			hasOtherOwner = hasOtherOwner || strings.HasPrefix(source.NormalizeName(name), stem)
			hasPlainValue = hasPlainValue || plainValuePattern.MatchString(source.NormalizeName(name))
		} else if isBareStem(other) {
			lastBareIndex, bareCount = position, bareCount+1
		}
	}
	// If a value follows the last bare field, each may precede its value.
	mayLead := slices.ContainsFunc(values,
		func(value numericValue) bool { return value.headerIndex == lastBareIndex+1 })
	relations := make([]relation, len(values))
	for position, value := range values {
		isOnlyResult := plainValuePattern.MatchString(value.names[0]) || (!hasPlainValue && bareCount == 1)
		rest, hasStem := strings.CutPrefix(value.names[0], stem)
		switch isAdjacent := value.headerIndex == index-1; {
		case stem == value.names[0] || (value.isLong && isOnlyResult && (stem == "" || plainValuePattern.MatchString(stem))),
			!isBare && hasStem && plainValuePattern.MatchString(rest) && header.Find(stem) == nil:
			relations[position] = relationImplied
		case strings.HasSuffix(stem, "id"):
		case !isBare && slices.ContainsFunc(value.names, isRelated):
			relations[position] = relationNamed
		case otherStemPattern.MatchString(stem):
		case isAdjacent && isBare && !mayLead && !value.isLong:
			relations[position] = relationTrailing
		case value.isLong || (isAdjacent && isBare):
			relations[position] = relationAdjacent
		case isBare:
			relations[position] = relationBare
		case !hasOtherOwner || (isAdjacent && header.Find(stem) == nil):
			relations[position] = relationDistant
		}
	}
	return relations
}

// isBareStem reports whether a qualifier's name has no other word. A reader renames a second Unit to Unit.2.
func isBareStem(stem string) bool { return stem == "" || isDigits(stem) }

// selectCandidates omits the weak candidates of a value that has a field of its own.
func (e *columnEncoder) selectCandidates() []candidate {
	hasOwn := map[string]bool{unitKind.name: e.unit != nil, comparatorKind.name: e.comparator != nil}
	for _, other := range e.value.candidates {
		hasOwn[other.kindName] = hasOwn[other.kindName] || other.relation == relationTrailing
	}
	isWeak := func(other candidate) bool { return hasOwn[other.kindName] && other.relation < relationTrailing }
	return slices.DeleteFunc(slices.Clone(e.value.candidates), isWeak)
}

// applyCandidates returns the settings of the first candidate whose cell would change the current record's value, or "".
// It sets unit where a candidate's cell can be nothing else.
func (r *recordEncoder) applyCandidates(column *columnEncoder, unit *cellUnit, censoring quantity.Censoring) string {
	for _, other := range column.candidates {
		cell := r.getCell(other.field)
		if *cell == blankCell {
			continue
		} else if other.kindName == comparatorKind.name {
			stated, _ := quantity.ParseComparator(foldCode(cell.String()))
			mayBeInitials := other.relation < relationAdjacent && initialsPattern.MatchString(cell.Text)
			if stated != quantity.Measured && stated != censoring && !mayBeInitials {
				return other.settings
			}
			continue
		}
		stated := r.units.getValue(unitKey{column.index, other.field, cell.String()},
			func() cellUnit { return column.readCandidate(other.relation, cell, r.mapping.missingSet) })
		isSame := stated.issue == "" && stated.variant == "" && isSameConversion(stated.Conversion, unit.Conversion)
		isOwn := other.relation == relationTrailing && column.unit == nil && !column.hasHeaderUnit
		switch {
		case stated.text == "" || isSame:
		case other.relation < relationTrailing && unit.variant != column.defaultUnit.variant:
			// An earlier candidate has given the unit.
		case stated.variant != "" || (isOwn && stated.issue == "" && quantity.IsRatio(stated.text)):
			*unit = stated
		default:
			return other.settings
		}
	}
	return ""
}

// readCandidate returns the zero value unless cell may be a unit of the column. The weaker the relation, the more
// the cell itself must show that: a ward may be named F or DAY, and a dose is in mg, but neither is in mg/dL.
func (e *cellEncoder) readCandidate(relation relation, cell *source.Cell, missing missingSet) cellUnit {
	unit, isKnown := cellUnit{text: cleanText(cell.String())}, false
	unit.Conversion, isKnown = e.findConversion(unit.text)
	isRatio := quantity.IsRatio(unit.text)
	switch {
	case missing.hasCell(*cell) || strings.Trim(unit.text, "0123456789.,") == "":
	case e.acceptsAnyUnit():
		if relation >= relationAdjacent || (relation == relationBare && isRatio) {
			if unit.variant = quantity.Canonicalize(unit.text); unit.variant != "" || relation >= relationNamed {
				return unit
			}
		}
	case !isKnown && (relation >= relationNamed || quantity.HaveSameDenominator(unit.text, e.targetUnit)):
		unit.issue = IssueUnexpectedUnit
		return unit
	case isKnown && (isRatio || relation >= relationAdjacent ||
		(relation == relationDistant && max(unit.Factor, 1/unit.Factor) <= maxDistantFactor)):
		return unit
	}
	return cellUnit{}
}
