package records

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

// classIndexAdvice tells how to write each meaning of a key that is both a class name and an index.
const classIndexAdvice = "list every stored number in values with a decimal point, as in {0.0: 1, 1.0: 2} for indexes " +
	"or {1.0: 1, 2.0: 2} for class names, or save the class names with astype(str)"

// mappedSpellings holds the entries of values and missing that take precedence over a reader's text for a boolean
// or a class index.
type mappedSpellings struct {
	byFoldedText map[string]string
	byNumber     map[float64]string
	// overridesClassOrder is set if the mapping's numbers replace the schema's order, so that no label is read as an
	// index. overridesBooleanOrder is the same for TRUE and FALSE, and affects only booleans.
	overridesClassOrder, overridesBooleanOrder bool
	// ambiguousNumber is a stored number that is read as an index, as in 0.5.0, but may be a class name.
	ambiguousNumber string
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
}

// resolveClassOrder decides from the mapping and the schema whether the labels of a NumPy file are class indexes.
func (e *cellEncoder) resolveClassOrder() error {
	hasStoredNumberKeys, err := e.hasStoredNumberKeys()
	if err != nil {
		return err
	}
	if !hasStoredNumberKeys {
		isClassName := func(_ float64, text string) bool { return slices.Contains(e.column.Values, text) }
		maps.DeleteFunc(e.mapped.byNumber, isClassName) // These entries apply to the class, not to the index.
	}
	for index, className := range e.column.Values {
		isOtherClass := func(text string) bool { return cmp.Or(e.rule.Values[text], className) != className }
		if text, isMapped := e.mapped.byNumber[float64(index)]; isMapped && isOtherClass(text) {
			e.mapped.overridesClassOrder = true
		}
		text, isMapped := e.mapped.byFoldedText[strconv.FormatBool(index == 1)]
		if isMapped && index <= 1 && isOtherClass(text) {
			e.mapped.overridesBooleanOrder = true
		}
	}
	if hasStoredNumberKeys && !e.mapped.overridesClassOrder {
		e.markUnlistedClassNumbers()
	}
	return nil
}

// markUnlistedClassNumbers sets ambiguousNumber if a number without a key indexes one class and names another. A key
// such as 0 for the classes 1 to 3 does not prove that the labels are indexes, because it may mean ungraded.
func (e *cellEncoder) markUnlistedClassNumbers() {
	for index, className := range e.column.Values {
		text := strconv.Itoa(index)
		if e.mapped.byNumber[float64(index)] == "" && text != className && slices.Contains(e.column.Values, text) {
			e.mapped.ambiguousNumber = cmp.Or(e.mapped.ambiguousNumber, text)
		}
	}
}

// hasStoredNumberKeys reports whether a key of values or missing is an index and no class name, as 0 is for the classes
// 1 and 2. If a key names one class and indexes another, and the other keys do not tell which is meant, it returns
// an error, or sets ambiguousNumber if none of them suggests stored numbers.
func (e *cellEncoder) hasStoredNumberKeys() (bool, error) {
	classNames := e.column.Values
	var indexKeys []string
	hasIndexOnlyKey, hasClassOnlyKey, isEveryIndexAClass := false, false, true
	for index := range classNames {
		text, isMapped := e.mapped.byNumber[float64(index)]
		indexKeys = append(indexKeys, text)
		hasIndexOnlyKey = hasIndexOnlyKey || (isMapped && !slices.Contains(classNames, text))
		isEveryIndexAClass = isEveryIndexAClass && slices.Contains(classNames, strconv.Itoa(index))
	}
	hasOtherNumberKey := false
	for _, text := range e.mapped.byNumber {
		hasOtherNumberKey = hasOtherNumberKey || (e.rule.Values[text] != "" && !slices.Contains(classNames, text))
		hasClassOnlyKey = hasClassOnlyKey || (slices.Contains(classNames, text) && !slices.Contains(indexKeys, text))
	}
	isRefused := isEveryIndexAClass || (hasIndexOnlyKey && hasClassOnlyKey) || (!hasIndexOnlyKey && hasOtherNumberKey)
	for index, text := range indexKeys {
		indexText := strconv.Itoa(index)
		switch {
		case text == "" && hasOtherNumberKey && !hasIndexOnlyKey:
			// With {4: 3}, the unlisted number 1 may be the class 1 or the index of another.
			if indexText != classNames[index] && slices.Contains(classNames, indexText) {
				e.mapped.ambiguousNumber = cmp.Or(e.mapped.ambiguousNumber, indexText)
			}
		case text == classNames[index] || !slices.Contains(classNames, text):
		case isRefused:
			return false, fmt.Errorf("%q in values or missing is both a class and the index of class %q; "+
				"for .npz labels, %s", text, classNames[index], classIndexAdvice)
		case !hasIndexOnlyKey:
			e.mapped.ambiguousNumber = cmp.Or(e.mapped.ambiguousNumber, text)
		}
	}
	return hasIndexOnlyKey, nil
}

// markAmbiguousBooleans sets ambiguousNumber if a boolean is read as an index, but spells another class, as true does
// for the classes yes and no.
func (e *cellEncoder) markAmbiguousBooleans() {
	if e.mapped.overridesClassOrder || e.mapped.overridesBooleanOrder {
		return
	}
	for index, word := range []string{"false", "true"} {
		isMapped := e.mapped.byFoldedText[word] != "" || e.mapped.byNumber[float64(index)] != ""
		if code, exists := e.exactCodes[word]; exists && !isMapped && code != e.missingCode && int(code) != index {
			e.mapped.ambiguousNumber = cmp.Or(e.mapped.ambiguousNumber, strconv.Itoa(index))
		}
	}
}

func (e *blockEncoder) reportAmbiguousClassIndexes(issues issueLog) {
	for _, encoder := range e.cellEncoders {
		if number := encoder.mapped.ambiguousNumber; number != "" {
			issues.addIssue(IssueAmbiguousClassIndex, encoder.column.Name, 0, number)
		}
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
	if m.overridesClassOrder || (m.overridesBooleanOrder && cell.IsBoolean) {
		return &source.Cell{Number: cell.Number, IsNumber: true}
	}
	return cell
}
