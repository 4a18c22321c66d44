package records

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

// mappedSpellings holds the entries of values and missing that take precedence over a reader's text for a boolean
// or a class index.
type mappedSpellings struct {
	byFoldedText map[string]string
	byNumber     map[float64]string
	// overridesClassOrder is set if an entry contradicts the schema's order, so that no label is read as an index.
	overridesClassOrder bool
}

// indexMappedSpellings sets e.mapped. globalMissing is the missing setting for all columns.
func (e *cellEncoder) indexMappedSpellings(globalMissing []string) {
	e.mapped = mappedSpellings{byFoldedText: map[string]string{}, byNumber: map[float64]string{}}
	spellings := slices.Concat(globalMissing, e.rule.Missing, slices.Sorted(maps.Keys(e.rule.Values)))
	for index, text := range spellings {
		// A token for all columns does not hide a category of this one.
		isColumnSetting := index >= len(globalMissing)
		if !isColumnSetting && slices.Contains(e.column.Values, text) {
			continue
		}
		if isColumnSetting || e.column.IsNumeric() {
			e.mapped.byFoldedText[foldText(text)] = text
		}
		number, isNumber := quantity.ParsePlain(text, quantity.NotationLikelyPoint)
		isIndex := 0 <= number && number < float64(len(e.column.Values))
		if isNumber && !hasLeadingZero(text) && (isColumnSetting || !isIndex) {
			e.mapped.byNumber[number] = text
		}
	}
	isClassName := func(_ float64, text string) bool { return slices.Contains(e.column.Values, text) }
	for index, className := range e.column.Values {
		text, isMapped := e.mapped.byNumber[float64(index)]
		namesOtherClass := text != className && slices.Contains(e.column.Values, text)
		if isMapped && (namesOtherClass || cmp.Or(e.rule.Values[text], className) != className) {
			e.mapped.overridesClassOrder = true
		}
	}
	if !e.mapped.overridesClassOrder {
		maps.DeleteFunc(e.mapped.byNumber, isClassName) // These entries apply to the class, not to the index.
	}
}

// selectSpelling returns a boolean or a class index as the mapping spells it, or else cell.
func (m mappedSpellings) selectSpelling(cell *source.Cell) *source.Cell {
	if text, isMapped := m.byFoldedText[strconv.FormatBool(cell.Number != 0)]; isMapped && cell.IsBoolean {
		return &source.Cell{Text: text}
	}
	if !cell.IsClassIndex {
		return cell
	}
	if text, isMapped := m.byNumber[cell.Number]; isMapped {
		return &source.Cell{Text: text}
	}
	if m.overridesClassOrder {
		return &source.Cell{Number: cell.Number, IsNumber: true}
	}
	return cell
}
