package records

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

// rangeTolerance keeps a bound that was stored as a float32 or converted from counting as outside.
const rangeTolerance = 1e-6

// synonyms lists spellings that mean the same category.
var synonyms = [][]string{{"true", "yes", "1"}, {"false", "no", "0"}, {"female", "f"}, {"male", "m"},
	{"yes", "y"}, {"no", "n"}}

// cellEncoder converts cells to the codes of one column. A code depends on the cell, the schema
// and the mapping alone. It is immutable.
type cellEncoder struct {
	column      *schema.Column
	rule        ColumnMapping
	notation    quantity.Notation
	missingCode byte
	defaultCode byte
	// exactCodes and normalizedCodes hold categories, replaced values and declared missing values.
	exactCodes, normalizedCodes map[string]byte
	// numberCodes holds the entries of normalizedCodes that are numbers.
	numberCodes       map[float64]byte
	factors           []unitFactor
	schemaFactor      unitFactor
	defaultConversion quantity.Conversion
	// hasDeclaredUnit is set if defaultConversion is from the mapping or the header.
	hasDeclaredUnit bool
	// declaredUnit is the unit of defaultConversion if hasDeclaredUnit is set.
	declaredUnit string
	// ageUnit is the result of inferAgeUnit.
	ageUnit string
	mapped  mappedSpellings
	// ambiguousLetters holds t or f if it is both a boolean and a missing token for all columns.
	ambiguousLetters []string
	// impliedLetters holds t or f if it is read as a boolean although neither the schema nor the mapping spells it.
	impliedLetters []string
}

func newCellEncoder(column *schema.Column, mapping Mapping, origin field) (*cellEncoder, error) {
	e := &cellEncoder{
		column: column, rule: mapping.Columns[column.Name], notation: selectNotation(mapping, origin.file),
		missingCode: column.MissingCode(), defaultConversion: quantity.Identity,
		exactCodes: map[string]byte{}, normalizedCodes: map[string]byte{}, numberCodes: map[float64]byte{},
		schemaFactor: newUnitFactor(column.Unit, 1), ageUnit: inferAgeUnit(column),
	}
	e.addCategories()
	missingTokens := slices.Concat(mapping.Missing, e.rule.Missing)
	if e.rule.getStartDate() != "" {
		missingTokens = nil // They apply to the dates, not to the duration.
	}
	if err := e.addReplacements(missingTokens); err != nil {
		return nil, err
	}
	e.indexMappedSpellings(mapping.Missing)
	if origin.file != nil && origin.file.HasClassIndexes {
		if err := e.resolveClassOrder(); err != nil {
			return nil, err
		}
		if origin.file.HasBooleanLabels {
			e.markAmbiguousBooleans()
		}
	}
	for unit, factor := range e.rule.Factors {
		e.factors = append(e.factors, newUnitFactor(unit, factor))
	}
	if unit := e.selectDefaultUnit(origin.headerUnit); unit != "" && column.IsNumeric() && e.rule.getStartDate() == "" {
		e.hasDeclaredUnit, e.declaredUnit = true, unit
		var isKnown bool
		e.defaultConversion, isKnown = e.findConversion(unit)
		if !isKnown {
			return nil, fmt.Errorf("unit %q has no known conversion to %q; in the mapping, "+
				"set the column's factors or unit", unit, cmp.Or(column.Unit, e.ageUnit))
		}
	}
	return e, nil
}

func selectNotation(mapping Mapping, file *inputFile) quantity.Notation {
	switch {
	case mapping.Decimal == ".":
		return quantity.NotationPoint
	case mapping.Decimal == ",":
		return quantity.NotationComma
	case file != nil && file.Separator == ';':
		return quantity.NotationUnknown
	}
	return quantity.NotationLikelyPoint
}

// withNotation returns e, or a copy of it if its notation differs.
func (e *cellEncoder) withNotation(notation quantity.Notation) *cellEncoder {
	if notation == e.notation {
		return e
	}
	copied := *e
	copied.notation = notation
	return &copied
}

func (e *cellEncoder) addSpelling(text string, code byte) {
	e.exactCodes[text] = code
	e.normalizedCodes[e.normalizeText(text)] = code
	number, isNumber := quantity.ParsePlain(text, quantity.NotationLikelyPoint)
	// The number 389 may be the code 0389 without its zero, or the other code 389.
	if !isNumber || (hasLeadingZero(text) && !e.column.IsNumeric()) {
		return
	}
	e.numberCodes[number] = code
	if number != math.Trunc(number) {
		e.numberCodes[float64(float32(number))] = code
	}
}

func hasLeadingZero(text string) bool { return len(text) > 1 && text[0] == '0' && isDigits(text[1:2]) }

// normalizeText keeps every digit of a category, because 0389 and 389, or 250.1 and 250.10, are different codes.
func (e *cellEncoder) normalizeText(text string) string {
	if e.column.IsNumeric() {
		return normalizeNumber(text)
	}
	return foldText(text)
}

// addCategories accepts the other spellings of each value, unless they could mean another value.
func (e *cellEncoder) addCategories() {
	codesBySpelling := map[string][]byte{}
	for code, value := range e.column.Values {
		spellings := []string{foldText(value)}
		for _, group := range synonyms {
			if slices.Contains(group, spellings[0]) && len(e.column.Values) <= 3 {
				spellings = append(spellings, group...)
			}
		}
		for _, spelling := range spellings {
			codesBySpelling[spelling] = slices.Compact(append(codesBySpelling[spelling], byte(code)))
		}
	}
	for spelling, codes := range codesBySpelling {
		if len(codes) == 1 {
			e.addSpelling(spelling, codes[0])
		}
	}
	e.removeAmbiguousNumbers()
	for code, value := range e.column.Values {
		e.exactCodes[value] = byte(code)
	}
}

// removeAmbiguousNumbers removes the typed numbers that two categories spell, as 250.1 and 250.10 do.
func (e *cellEncoder) removeAmbiguousNumbers() {
	for code, value := range e.column.Values {
		number, isNumber := quantity.ParsePlain(value, quantity.NotationLikelyPoint)
		if isNumber && e.numberCodes[number] != byte(code) {
			delete(e.numberCodes, number)
			delete(e.numberCodes, float64(float32(number)))
		}
	}
}

func (e *cellEncoder) addReplacements(missingTokens []string) (err error) {
	for _, token := range missingTokens {
		// A token for all columns does not hide a category of this one.
		if !slices.Contains(e.column.Values, token) || slices.Contains(e.rule.Missing, token) {
			e.addSpelling(token, e.missingCode)
		}
	}
	for _, text := range slices.Sorted(maps.Keys(e.rule.Values)) {
		code, err := e.encodeConstant(e.rule.Values[text])
		if err != nil {
			return fmt.Errorf("values: %w", err)
		}
		e.addSpelling(text, code)
	}
	e.replaceBooleanWords()
	e.addBooleanLetters()
	if e.defaultCode, err = e.encodeConstant(e.rule.Default); err != nil {
		return fmt.Errorf("default: %w", err)
	}
	return nil
}

// replaceBooleanWords applies an entry such as TRUE to true, which is how Parquet and FHIR booleans are read and
// which addCategories has made an exact spelling.
func (e *cellEncoder) replaceBooleanWords() {
	spellings := slices.Concat(e.rule.Missing, slices.Sorted(maps.Keys(e.rule.Values)))
	for _, text := range spellings {
		word := foldText(text)
		isSynonym := (word == "yes" || word == "no") && !slices.Contains(e.column.Values, word)
		if (word == "true" || word == "false" || isSynonym) && !slices.Contains(spellings, word) {
			e.exactCodes[word] = e.exactCodes[text]
		}
	}
}

// addBooleanLetters reads PostgreSQL's t and f as true and false, unless the schema or the mapping spells them.
// They are no synonyms, because F is also female.
func (e *cellEncoder) addBooleanLetters() {
	columnSpellings := slices.Concat(e.rule.Missing, slices.Collect(maps.Keys(e.rule.Values)))
	for letter, word := range map[string]string{"t": "true", "f": "false"} {
		_, hasExactCode := e.exactCodes[letter]
		letterCode, hasNormalizedCode := e.normalizedCodes[letter]
		isLetter := func(text string) bool { return foldText(text) == letter }
		switch code, isBoolean := e.exactCodes[word]; {
		case !isBoolean:
		case !hasExactCode && !hasNormalizedCode:
			e.exactCodes[letter] = code
			e.impliedLetters = append(e.impliedLetters, letter)
		case letterCode == e.missingCode && code != e.missingCode && !slices.ContainsFunc(columnSpellings, isLetter):
			e.ambiguousLetters = append(e.ambiguousLetters, letter)
		}
	}
}

// encodeConstant encodes a value from the mapping, which is in the schema's terms and unit.
func (e *cellEncoder) encodeConstant(text string) (byte, error) {
	if text == "" {
		return e.missingCode, nil
	}
	if !e.column.IsNumeric() {
		if index := slices.Index(e.column.Values, text); index >= 0 {
			return byte(index), nil
		}
		return 0, fmt.Errorf("%q is not one of %q", text, e.column.Values)
	}
	result := quantity.Parse(text, quantity.NotationPoint)
	if len(result.Values) != 1 || result.Unit != "" || !e.isInRange(result.Values[0]) {
		return 0, fmt.Errorf("%q is not a number from %g to %g", text, e.column.Min, e.column.Max)
	}
	code, _ := e.encodeNumber(result.Values[0], result.Censoring)
	return code, nil
}

// encodeCell returns the code of cell, and any issue. unit and censoring come from the other
// fields of the record.
func (e *cellEncoder) encodeCell(cell *source.Cell, unit string, censoring quantity.Censoring) (byte, IssueKind) {
	number := cell.Number
	isNumber := cell.IsNumber
	if !isNumber && cell.Text == "" {
		return e.missingCode, ""
	}
	if cell.HasDecimalPoint && e.column.IsNumeric() {
		number, _ = strconv.ParseFloat(cell.Text, 64) // The workbook's reader has checked the syntax.
		isNumber = true
	}
	if !isNumber && e.column.IsNumeric() {
		number, isNumber = quantity.ParsePlain(cell.Text, e.notation)
	}
	if !isNumber {
		return e.encodeText(cell.Text, unit, censoring)
	}
	if len(e.numberCodes) > 0 {
		if code, exists := e.numberCodes[number]; exists {
			return code, ""
		}
	}
	if !e.column.IsNumeric() {
		return e.encodeText(cell.String(), unit, censoring)
	}
	conversion, isKnown := e.findConversion(unit)
	if !isKnown {
		return e.missingCode, IssueUnexpectedUnit
	}
	return e.encodeNumber(conversion.Apply(number), censoring)
}

// selectAlternative returns the first of a cell's codes that the column knows, or else the first.
func (e *cellEncoder) selectAlternative(cell *source.Cell) *source.Cell {
	codes := strings.Split(cell.Text, source.AlternativeSeparator)
	index := slices.IndexFunc(codes, func(text string) bool {
		code, issue := e.encodeCell(&source.Cell{Text: text}, "", quantity.Measured)
		return code != e.missingCode && issue == ""
	})
	return &source.Cell{Text: codes[max(index, 0)]}
}

func (e *cellEncoder) encodeText(text, unit string, censoring quantity.Censoring) (byte, IssueKind) {
	if slices.Contains(e.ambiguousLetters, text) {
		return e.missingCode, IssueAmbiguousBoolean
	}
	if code, exists := e.exactCodes[text]; exists {
		return code, ""
	}
	normalized := e.normalizeText(text)
	code, exists := e.normalizedCodes[normalized]
	if !exists {
		code, exists = e.normalizedCodes[removeZeroFraction(normalized)]
	}
	switch {
	case exists:
		return code, ""
	case isMissingToken(normalized):
		return e.missingCode, ""
	case !e.column.IsNumeric():
		return e.missingCode, IssueUnknownCategory
	}
	result := quantity.Parse(cleanText(text), e.notation)
	conversion, isKnown := e.findConversion(cmp.Or(result.Unit, unit))
	switch {
	case result.HasPeriodGroups:
		return e.missingCode, IssueLocaleDamage
	case result.Values == nil && unit == "" && e.isOtherUnit(text):
		return e.missingCode, IssueUnitRow
	case len(result.Values) == 1 && result.Censoring == quantity.Measured && e.isMissingNumber(result.Values[0]):
		return e.missingCode, ""
	case result.Values == nil || (result.Unit != "" && e.column.Unit == "" && len(e.factors) == 0):
		return e.missingCode, IssueUnreadableNumber
	case !isKnown:
		return e.missingCode, IssueUnexpectedUnit
	}
	censoring = cmp.Or(result.Censoring, censoring)
	if len(result.Values) > 1 {
		return e.encodeReadings(result.Values, conversion, censoring)
	}
	return e.encodeNumber(conversion.Apply(result.Values[0]), censoring)
}

// encodeReadings encodes a number such as 1,234 if the public range excludes one of its readings. Other
// records must not: see journal/record-isolation.md.
func (e *cellEncoder) encodeReadings(
	readings []float64, conversion quantity.Conversion, censoring quantity.Censoring,
) (byte, IssueKind) {
	if slices.ContainsFunc(readings, e.isMissingNumber) && censoring == quantity.Measured {
		return e.missingCode, IssueAmbiguousNumber
	}
	readings = slices.DeleteFunc(readings, func(reading float64) bool {
		// A detection limit may well lie beyond the range on its own side.
		value := conversion.Apply(reading)
		return !e.isInRange(value) && (censoring != quantity.AboveLimit || value < e.column.Max) &&
			(censoring != quantity.BelowLimit || value > e.column.Min)
	})
	if len(readings) != 1 {
		return e.missingCode, IssueAmbiguousNumber
	}
	code, issue := e.encodeNumber(conversion.Apply(readings[0]), censoring)
	return code, cmp.Or(issue, IssueAssumedDecimal)
}

func (e *cellEncoder) isMissingNumber(number float64) bool {
	code, exists := e.numberCodes[number]
	return exists && code == e.missingCode
}

func (e *cellEncoder) isInRange(value float64) bool {
	low := e.column.Min
	high := e.column.Max
	return low-rangeTolerance*math.Abs(low) <= value && value <= high+rangeTolerance*math.Abs(high)
}

func (e *cellEncoder) encodeNumber(value float64, censoring quantity.Censoring) (byte, IssueKind) {
	code := e.column.EncodeNumber(value)
	switch {
	case censoring != quantity.Measured:
		// The adjacent level differs from a measurement at the limit, and keeps the order of results.
		levels := e.column.Levels()
		adjacent := int(code) + int(censoring)
		if adjacent < 0 || adjacent >= len(levels) || !e.isInRange(value) || (value > 0 && levels[adjacent] <= 0) {
			return code, IssueLimitOffGrid
		}
		return byte(adjacent), IssueCensored
	case e.isInRange(value) && value != 0 && e.column.Levels()[code] == 0:
		return code, IssueRoundedToZero
	case e.isInRange(value):
		return code, ""
	case e.rule.OutOfRange == "missing":
		return e.missingCode, IssueOutOfRange
	}
	return code, IssueOutOfRange
}
