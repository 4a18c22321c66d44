package records

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

// indexClasses sets e.codesByStoredNumber for a NumPy array of labels. Its numbers are indexes into the schema's values,
// and those that values or missing list mean what the mapping says. If an entry or a class name contradicts the
// schema's order, no number is an index.
func (e *cellEncoder) indexClasses(isBoolean bool, globalMissing []string) error {
	classNames := e.column.Values
	e.codesByStoredNumber = map[float64]byte{}
	hasClassOrder, hasListedClass := true, false
	for position, text := range slices.Concat(globalMissing, e.rule.Missing, slices.Sorted(maps.Keys(e.rule.Values))) {
		number, isNumber := quantity.ParsePlain(text, quantity.NotationLikelyPoint)
		if index := slices.Index([]string{"false", "true"}, foldText(text)); isBoolean && index >= 0 {
			number, isNumber = float64(index), true
		}
		isIndex := 0 <= number && number < float64(len(classNames))
		// A token for all columns does not hide a class.
		if !isNumber || hasLeadingZero(text) || (position < len(globalMissing) && isIndex) {
			continue
		}
		e.codesByStoredNumber[number] = e.exactCodes[text]
		if e.exactCodes[text] != e.missingCode {
			hasListedClass = true
			hasClassOrder = hasClassOrder && (!isIndex || float64(e.exactCodes[text]) == number)
		}
	}
	for index := range classNames {
		spelling := strconv.Itoa(index)
		if isBoolean && index <= 1 {
			spelling = strconv.FormatBool(index == 1)
		}
		// A stored number may then be a class name, as 1 may be for the classes 1 and 2.
		if code, exists := e.classCodes[spelling]; exists && int(code) != index {
			if !hasListedClass {
				return fmt.Errorf("the stored label %s may be the class %q, or the index of %q; list every stored "+
					"number in the mapping, as in columns: {%s: {values: {%d: %[2]q}}}", spelling, classNames[code],
					classNames[index], e.column.Name, index)
			}
			hasClassOrder = false
		}
	}
	for index, name := range classNames {
		if _, isListed := e.codesByStoredNumber[float64(index)]; hasClassOrder && !isListed {
			e.codesByStoredNumber[float64(index)] = e.exactCodes[name]
		}
	}
	return nil
}

// spellBoolean returns a workbook's boolean as the mapping spells it, or else cell.
func (e *cellEncoder) spellBoolean(cell *source.Cell) *source.Cell {
	if text, isMapped := e.booleanSpellings[cell.Number != 0]; isMapped {
		return &source.Cell{Text: text}
	}
	return cell
}

func (e *cellEncoder) indexBooleanSpellings(globalMissing []string) {
	if !e.column.IsNumeric() {
		globalMissing = nil // A token for all columns does not hide a category.
	}
	e.booleanSpellings = map[bool]string{}
	for _, text := range slices.Concat(globalMissing, e.rule.Missing, slices.Sorted(maps.Keys(e.rule.Values))) {
		if word := foldText(text); word == "true" || word == "false" {
			e.booleanSpellings[word == "true"] = text
		}
	}
}
