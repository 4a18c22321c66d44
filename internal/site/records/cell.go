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

// maxOutlierFactor bounds the ratio of a real measurement to the nearest end of its range.
const maxOutlierFactor = 100

// synonyms lists spellings that mean the same category.
var synonyms = [][]string{{"true", "yes", "1"}, {"false", "no", "0"}, {"female", "f"}, {"male", "m"},
	{"yes", "y"}, {"no", "n"}}

// cellEncoder converts cells to the codes of one column. A code depends on the cell, the schema
// and the mapping alone. It is immutable.
type cellEncoder struct {
	column *schema.Column
	rule   ColumnMapping
	// defaultCode and eventCode are missingCode unless the mapping sets them.
	missingCode, defaultCode, eventCode byte
	// exactCodes and normalizedCodes hold categories, replaced values and declared missing values.
	exactCodes, normalizedCodes map[string]byte
	// classCodes is exactCodes without the mapping's entries.
	classCodes map[string]byte
	// numberCodes holds the entries of normalizedCodes that are numbers.
	numberCodes map[float64]byte
	// codesByStoredNumber is nil unless the cells are class indexes.
	codesByStoredNumber map[float64]byte
	booleanSpellings    map[bool]string
	factors             []unitFactor
	// targetUnit is the column's unit, and declaredUnit that of defaultUnit, from the mapping or the header.
	targetUnit, declaredUnit string
	hasHeaderUnit            bool
	defaultUnit              cellUnit
	// unitsPerSecond is 0 unless targetUnit is a unit of time.
	unitsPerSecond float64
}

// cellContext is what the file and the other fields of a record say about a cell.
type cellContext struct {
	notation  quantity.Notation
	unit      *cellUnit
	censoring quantity.Censoring
	// number, unless it is nil, receives the value of a numeric cell before it is rounded to the grid.
	number *float64
	// isTied, unless it is nil, receives the result of encodeTie for a number that has no issue.
	isTied *bool
}

// newCellEncoder takes the field that supplies the column, or nil.
func newCellEncoder(column *schema.Column, mapping Mapping, value *field) (*cellEncoder, error) {
	e := &cellEncoder{
		column: column, rule: mapping.Columns[column.Name], missingCode: column.MissingCode(),
		exactCodes: map[string]byte{}, normalizedCodes: map[string]byte{}, numberCodes: map[float64]byte{},
	}
	value = cmp.Or(value, &field{})
	e.addCategories()
	e.classCodes = maps.Clone(e.exactCodes)
	missingTokens := slices.Concat(mapping.Missing, e.rule.Missing)
	if e.rule.getStartDate() != "" {
		missingTokens = nil // They apply to the dates, not to the duration.
	}
	if err := e.addReplacements(missingTokens); err != nil {
		return nil, err
	}
	e.indexBooleanSpellings(mapping.Missing)
	isBoolean := value.fieldType == source.TypeBooleanArray
	if column.Values != nil && (isBoolean || value.fieldType == source.TypeNumberArray) {
		if err := e.indexClasses(isBoolean, mapping.Missing); err != nil {
			return nil, err
		}
	}
	if err := e.setUnits(value); err != nil {
		return nil, err
	}
	return e, e.setDurationUnit(value)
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
	if e.eventCode, err = e.encodeConstant(e.rule.EventValue); err != nil {
		return fmt.Errorf("event_value: %w", err)
	}
	if e.defaultCode, err = e.encodeConstant(e.rule.Default); err != nil {
		return fmt.Errorf("default: %w", err)
	}
	return e.addBooleanLetters()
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
func (e *cellEncoder) addBooleanLetters() error {
	columnSpellings := slices.Concat(e.rule.Missing, slices.Collect(maps.Keys(e.rule.Values)))
	for letter, word := range map[string]string{"t": "true", "f": "false"} {
		_, hasExactCode := e.exactCodes[letter]
		letterCode, hasNormalizedCode := e.normalizedCodes[letter]
		isLetter := func(text string) bool { return foldText(text) == letter }
		switch code, isBoolean := e.exactCodes[word]; {
		case !isBoolean:
		case !hasExactCode && !hasNormalizedCode:
			e.exactCodes[letter] = code
		case letterCode == e.missingCode && code != e.missingCode && !slices.ContainsFunc(columnSpellings, isLetter):
			return fmt.Errorf("the missing for all columns lists %q, which may be PostgreSQL's %s here; add to the "+
				"mapping: columns: {%s: {values: {%[1]s: %[4]q}}}, or list it under the column's own missing",
				letter, word, e.column.Name, e.formatCode(code))
		}
	}
	return nil
}

func (e *cellEncoder) formatCode(code byte) string {
	if e.column.IsNumeric() {
		return fmt.Sprint(e.column.Levels()[code])
	}
	return e.column.Values[code]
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
	code, _ := e.encodeNumber(result.Values[0], cellContext{censoring: result.Censoring})
	return code, nil
}

// encodeCell returns the code of cell, and any issue.
func (e *cellEncoder) encodeCell(cell *source.Cell, context cellContext) (byte, IssueKind) {
	switch {
	case cell.Doubt != 0:
		return e.missingCode, issuesByDoubt[cell.Doubt]
	case e.codesByStoredNumber != nil:
		if code, exists := e.codesByStoredNumber[cell.Number]; exists && cell.IsNumber {
			return code, ""
		}
		return e.missingCode, IssueUnknownCategory
	case cell.HasAlternatives:
		cell = e.selectAlternative(cell)
	case cell.IsBoolean:
		cell = e.spellBoolean(cell)
	case cell.IsDuration && e.unitsPerSecond != 0:
		return e.encodeNumber(cell.Number*e.unitsPerSecond, context)
	case cell.IsDuration && e.rule.stepTime != nil && e.rule.Factors == nil:
		return e.missingCode, IssueUnexpectedUnit
	}
	number, isNumber, isNumeric := cell.Number, cell.IsNumber, e.column.IsNumeric()
	if cell.HasDecimalPoint && isNumeric {
		number, _ = strconv.ParseFloat(cell.Text, 64) // The workbook's reader has checked the syntax.
		isNumber = true
	}
	if !isNumber && isNumeric {
		number, isNumber = quantity.ParsePlain(cell.Text, context.notation)
	}
	if !isNumber {
		return e.encodeText(cell.Text, context)
	}
	if len(e.numberCodes) > 0 {
		if code, exists := e.numberCodes[number]; exists {
			return code, ""
		}
	}
	if !isNumeric {
		return e.encodeText(cell.String(), context)
	}
	if context.unit.issue != "" {
		return e.missingCode, context.unit.issue
	}
	return e.encodeNumber(context.unit.Apply(number), context)
}

func (e *cellEncoder) isReadable(cell *source.Cell) bool {
	code, _ := e.encodeCell(cell, cellContext{unit: &e.defaultUnit})
	return code != e.missingCode
}

// selectAlternative returns the first of a cell's codes that the column knows, or else the first.
func (e *cellEncoder) selectAlternative(cell *source.Cell) *source.Cell {
	codes := strings.Split(cell.Text, source.AlternativeSeparator)
	index := slices.IndexFunc(codes, func(text string) bool { return e.isReadable(&source.Cell{Text: text}) })
	return &source.Cell{Text: codes[max(index, 0)]}
}

func (e *cellEncoder) encodeText(text string, context cellContext) (byte, IssueKind) {
	if code, exists := e.exactCodes[text]; exists {
		return code, ""
	}
	normalized := e.normalizeText(text)
	code, exists := e.normalizedCodes[normalized]
	if !exists {
		code, exists = e.normalizedCodes[removeZeroFraction(normalized)]
	}
	if !exists && !e.column.IsNumeric() {
		code, exists = e.normalizedCodes[removeIntegerFormat(normalized)]
	}
	switch {
	case exists:
		return code, ""
	case isMissingToken(normalized):
		return e.missingCode, ""
	case !e.column.IsNumeric():
		return e.missingCode, IssueUnknownCategory
	}
	if duration, isDuration := e.parseDuration(&source.Cell{Text: text}); isDuration {
		return e.encodeNumber(duration, context)
	}
	result, unit := quantity.Parse(cleanText(text), context.notation), *context.unit
	if result.Unit != "" {
		var isKnown bool
		if unit.Conversion, isKnown = e.findConversion(result.Unit); isKnown {
			unit.issue = ""
		} else {
			unit.issue = IssueUnexpectedUnit
		}
	}
	censoring := cmp.Or(result.Censoring, context.censoring)
	if len(result.Values) > 1 && !slices.ContainsFunc(result.Values, e.isMissingNumber) {
		result.Values = e.excludeReading(result.Values, context.notation, unit.Conversion, censoring)
	}
	switch {
	case result.HasPeriodGroups:
		return e.missingCode, IssueLocaleDamage
	case len(result.Values) == 1 && result.Censoring == quantity.Measured && e.isMissingNumber(result.Values[0]):
		return e.missingCode, ""
	case result.Values == nil || (result.Unit != "" && e.acceptsAnyUnit()):
		return e.missingCode, IssueUnreadableNumber
	case unit.issue != "":
		return e.missingCode, unit.issue
	case len(result.Values) > 1:
		return e.missingCode, IssueAmbiguousNumber
	}
	context.censoring = censoring
	return e.encodeNumber(unit.Apply(result.Values[0]), context)
}

// excludeReading takes the readings of a number such as 1,234 with a decimal point and with a decimal comma, which
// semicolons imply. The implied one stands if the other is out of range, and the other only if the implied one is
// beyond any outlier.
func (e *cellEncoder) excludeReading(
	readings []float64, notation quantity.Notation, conversion quantity.Conversion, censoring quantity.Censoring,
) []float64 {
	implied, other := readings[0], readings[1]
	if notation == quantity.NotationUnknown {
		implied, other = other, implied
	}
	// A detection limit may well lie beyond the range on its own side.
	isBeyond := func(reading, factor float64) bool {
		value := conversion.Apply(reading)
		return (censoring != quantity.AboveLimit && value > max(e.column.Max, e.column.Max*factor)) ||
			(censoring != quantity.BelowLimit && value < min(e.column.Min, e.column.Min*factor, e.column.Min/factor))
	}
	if isBeyond(other, 1) {
		return []float64{implied}
	} else if isBeyond(implied, maxOutlierFactor) {
		return []float64{other}
	}
	return readings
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

func (e *cellEncoder) encodeNumber(value float64, context cellContext) (byte, IssueKind) {
	code, censoring := e.column.EncodeNumber(value), context.censoring
	if context.number != nil {
		*context.number = value
	}
	switch {
	case e.rule.stepTime != nil && value < 0 && e.rule.OutOfRange != "clamp":
		return e.missingCode, IssueEarlyStep
	case censoring != quantity.Measured:
		// The adjacent level differs from a measurement at the limit, and keeps the order of results.
		levels := e.column.Levels()
		adjacent := int(code) + int(censoring)
		if adjacent < 0 || adjacent >= len(levels) || !e.isInRange(value) || (value > 0 && levels[adjacent] <= 0) {
			return code, IssueLimitOffGrid
		}
		return byte(adjacent), IssueCensored
	case e.rule.stepTime != nil && code == e.missingCode-1: // This level stands for every time after the last.
		return code, IssueLateStep
	case e.rule.stepTime == nil && e.isInRange(value) && value != 0 && e.column.Levels()[code] == 0:
		return code, IssueRoundedToZero
	case e.isInRange(value):
		if context.isTied != nil && e.rule.stepTime == nil {
			code, *context.isTied = encodeTie(e.column, value, code)
		}
		return code, ""
	case e.rule.OutOfRange == "missing":
		return e.missingCode, IssueOutOfRange
	}
	return code, IssueOutOfRange
}
