package records

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

var (
	// wordPattern matches the words and numbers of a name in snake case or camel case.
	wordPattern = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\p{Lu}+|\d+`)
	// originWords start the part of a name that describes the origin or the end of a time, and not its unit.
	originWords = strings.Fields("since from after before to until of at")
	// periodWords are units of time that may also name a period, as do all units after ordinalWords.
	periodWords  = strings.Fields("minute hour day week month year")
	ordinalWords = strings.Fields("first second third last same next previous prior per")
	// ambiguousTimeWords are units of time that mean something else in most names.
	ambiguousTimeWords = strings.Fields("a y s mo second ans")
)

// listNamedTimeUnits returns the distinct units of time among the words of a name. isCertain is set if there is one,
// and the name counts in it, as offset_minutes does and first_day_offset may not.
func listNamedTimeUnits(name string) (units []string, isCertain bool) {
	words := wordPattern.FindAllString(name, -1)
	for index, word := range words {
		words[index] = strings.ToLower(word)
	}
	getWord := func(index int) string {
		if index < 0 || index >= len(words) {
			return ""
		}
		return words[index]
	}
	isNumber := func(index int) bool { return getWord(index) != "" && isDigits(words[index]) }
	isPeriod := func(index int) bool { return slices.Contains(periodWords, getWord(index)) }
	// The number in week1 or t0 belongs to the word before it.
	isCount := func(index int) bool { return isNumber(index) && !isPeriod(index-1) && len(getWord(index-1)) != 1 }
	isOrdinal := func(index int) bool { return slices.Contains(ordinalWords, getWord(index)) }
	isInOrigin := false
	for index, word := range words {
		isInOrigin = isInOrigin || slices.Contains(originWords, word)
		// In time_since_admission_hrs the last word is the unit, and in time_since_admission_day it may not be.
		isSuffix := index == len(words)-1 && !isPeriod(index)
		switch {
		case !quantity.IsTimeUnit(word) || slices.Contains(ambiguousTimeWords, word) || (isInOrigin && !isSuffix):
		case isPeriod(index) && isNumber(index+1): // As in day1_hour.
		case isCount(index-1) || (len(word) == 1 && !isSuffix): // As in 28_day and d_dimer.
		case !slices.ContainsFunc(units, func(unit string) bool {
			return quantity.Canonicalize(unit) == quantity.Canonicalize(word)
		}):
			isLast := index == len(words)-1 || slices.Contains(originWords, words[index+1])
			isCertain = units == nil && !isOrdinal(index-1) && !isOrdinal(index-2) &&
				(strings.HasSuffix(word, "s") || (isLast && (index == 0 || !isPeriod(index))))
			units = append(units, word)
		}
	}
	return units, isCertain
}

// findNamedTimeUnit returns the only unit of time among the words of a name, or "".
func findNamedTimeUnit(name string) string {
	if units, _ := listNamedTimeUnits(name); len(units) == 1 {
		return units[0]
	}
	return ""
}

// checkNamedTimeUnit returns an error if name has a word that would convert the time, but may not be its unit.
func (e *cellEncoder) checkNamedTimeUnit(name string) error {
	units, isCertain := listNamedTimeUnits(name)
	if isCertain || e.rule.Unit != "" || e.acceptsAnyUnit() {
		return nil
	}
	for _, unit := range units {
		if conversion, _ := e.findConversion(unit); !isSameConversion(conversion, quantity.Identity) {
			return fmt.Errorf("%q in %q may or may not be the unit of the time; in the mapping, set the unit, as in "+
				"columns: {%s: {unit: %s}}", unit, name, e.column.Name, e.targetUnit)
		}
	}
	return nil
}

// getTimeUnit returns the unit of a schema's time, which its name may imply, or "".
func getTimeUnit(time *schema.Time) string { return cmp.Or(time.Unit, findNamedTimeUnit(time.Name)) }

// findFieldTimeUnit returns the unit in the name of the field that supplies e.rule.time, if that has a unit to convert
// to. A field with the schema's name has the schema's unit.
func (e *cellEncoder) findFieldTimeUnit(value *field) (string, error) {
	if e.rule.time == nil || getTimeUnit(e.rule.time) == "" || value.fieldType == source.TypeDuration ||
		source.NormalizeName(value.name) == source.NormalizeName(e.rule.time.Name) {
		return "", nil
	}
	return findNamedTimeUnit(value.name), e.checkNamedTimeUnit(value.name)
}

// setDurationUnit follows setUnits.
func (e *cellEncoder) setDurationUnit(value *field) error {
	if !e.readsNumbers() {
		return nil
	}
	if conversion, isKnown := e.findConversion("s"); isKnown && !e.acceptsAnyUnit() {
		e.unitsPerSecond = conversion.Factor
	} else if value.fieldType == source.TypeDuration {
		return fmt.Errorf("%q holds durations, which need a unit of time; if the schema has none, set the unit that "+
			"the alliance expects in the mapping, as in columns: {%s: {unit: day}}", value.name, e.column.Name)
	}
	return nil
}

// parseDuration returns a typed or spelled duration in the column's unit, if that is a unit of time.
func (e *cellEncoder) parseDuration(cell *source.Cell) (_ float64, isRead bool) {
	if e.unitsPerSecond == 0 || cell.IsDuration || !strings.ContainsAny(cell.Text, ":P") {
		return cell.Number * e.unitsPerSecond, e.unitsPerSecond != 0 && cell.IsDuration
	}
	// Times that are counted in minutes or less may be written as minutes and seconds.
	seconds, isRead := quantity.ParseDuration(cleanText(cell.Text), e.unitsPerSecond > 1.0/100)
	return seconds * e.unitsPerSecond, isRead
}

// newTimeEncoder returns the units of the mapping's time_source. They are those of the column that reads the same field.
func (e *fileEncoder) newTimeEncoder() (*cellEncoder, error) {
	encoder := &cellEncoder{column: &schema.Column{Name: e.schema.Time.Name, Type: schema.TypeFloat}}
	for _, name := range append([]string{e.schema.Time.Name}, listColumnNames(e.schema)...) {
		rule := e.mapping.Columns[name]
		if cmp.Or(rule.Source, name) == e.mapping.TimeSource && encoder.rule.Unit == "" && rule.Unit != "" {
			if encoder.rule.Unit = rule.Unit; name == e.schema.Time.Name {
				encoder.rule.Factors = rule.Factors
			}
		}
	}
	encoder.rule.time = e.schema.Time
	if err := encoder.setUnits(e.time); err != nil {
		return nil, fmt.Errorf("time %q: %w", e.mapping.TimeSource, err)
	}
	return encoder, encoder.setDurationUnit(e.time)
}

func listColumnNames(tableSchema *schema.Schema) (names []string) {
	for _, column := range tableSchema.Columns {
		names = append(names, column.Name)
	}
	return names
}
