// Package quantity parses laboratory results as people and instruments write them, and converts
// between units.
package quantity

import (
	"regexp"
	"strconv"
	"strings"
)

// Censoring tells whether a result is a measurement or a detection limit.
type Censoring int

// The kinds of result.
const (
	BelowLimit Censoring = -1
	Measured   Censoring = 0
	AboveLimit Censoring = 1
)

// Notation is what is known about a file's decimal mark.
type Notation int

// The notations. Only a declared one admits several periods, as in 1.234.567: elsewhere that is
// the result of opening a file in a spreadsheet with another locale.
const (
	// NotationLikelyPoint reads 1.234 as a decimal, and 1,234 as ambiguous.
	NotationLikelyPoint Notation = iota
	// NotationUnknown reads both 1.234 and 1,234 as ambiguous.
	NotationUnknown
	// NotationPoint and NotationComma declare the decimal mark.
	NotationPoint
	NotationComma
)

// Result is a parsed cell.
type Result struct {
	// Values holds the possible readings: none if the text is not a number, and two if it is ambiguous.
	Values    []float64
	Censoring Censoring
	// Unit is any text after the number.
	Unit string
	// HasPeriodGroups is set if the text is unreadable because it has several periods.
	HasPeriodGroups bool
}

var (
	resultPattern = regexp.MustCompile(
		`(?is)^([<>]=?|[≤≥=]|less than|greater than)?\s*([+-]?)\s*((?:\d[\d.,' ]*|[.,]\d*)?\d\.?)(e[+-]?\d+)?\s*([^\d.,\s-].*)?$`,
	)
	pointPattern        = regexp.MustCompile(`^(\d*|[1-9]\d{0,2}([,' ]\d{3})+)(\.\d*)?$`)
	periodGroupsPattern = regexp.MustCompile(`^\d{1,3}(\.\d{3}){2,}$`)
	typographyReplacer  = strings.NewReplacer("\u2212", "-", "\u00a0", " ", "\u202f", " ", "\u2009", " ", "\u2019",
		"'", " 10^", " x10^", " 10*", " x10*",
		" 10E", " x10E", " 10e", " x10e", " 10³", " x10³", " 10⁶", " x10⁶", " 10⁹", " x10⁹", " 10¹", " x10¹")
	groupingRemover = strings.NewReplacer(",", "", "'", "", " ", "")
	markSwapper     = strings.NewReplacer(",", ".", ".", ",")

	// The numbers are the operator concepts of the OMOP vocabulary, where 0 is none. The pairs of letters are PCORnet's.
	comparators = map[string]Censoring{
		"<": BelowLimit, "<=": BelowLimit, "≤": BelowLimit, "less than": BelowLimit, "4171756": BelowLimit,
		"4171754": BelowLimit, "lt": BelowLimit, "le": BelowLimit,
		">": AboveLimit, ">=": AboveLimit, "≥": AboveLimit, "greater than": AboveLimit, "4172704": AboveLimit,
		"4171755": AboveLimit, "gt": AboveLimit, "ge": AboveLimit,
		"": Measured, "=": Measured, "==": Measured, "eq": Measured, "equal": Measured, "equals": Measured,
		"equal to": Measured, "4172703": Measured, "0": Measured,
	}
)

// ParseComparator returns the censoring that a symbol, phrase or OMOP concept ID denotes.
func ParseComparator(text string) (censoring Censoring, isKnown bool) {
	censoring, isKnown = comparators[strings.ToLower(text)]
	return censoring, isKnown
}

// Parse reads an optional comparator, a number and an optional unit, as in "<1,5 mg/dL".
func Parse(text string, notation Notation) Result {
	parts := resultPattern.FindStringSubmatch(strings.TrimSpace(typographyReplacer.Replace(text)))
	if parts == nil {
		return Result{}
	}
	sign := parts[2]
	digits := parts[3]
	exponent := parts[4]
	result := Result{Censoring: comparators[strings.ToLower(parts[1])], Unit: parts[5]}
	if notation != NotationComma && periodGroupsPattern.MatchString(digits) {
		return Result{HasPeriodGroups: true}
	}
	addReading := func(digits string) {
		value, err := strconv.ParseFloat(sign+groupingRemover.Replace(digits)+exponent, 64)
		if err == nil && pointPattern.MatchString(digits) && (result.Values == nil || result.Values[0] != value) {
			result.Values = append(result.Values, value)
		}
	}
	if notation != NotationComma {
		addReading(digits)
	}
	if notation == NotationComma || notation == NotationUnknown || (notation == NotationLikelyPoint &&
		strings.Contains(digits, ",")) {
		addReading(markSwapper.Replace(digits))
	}
	return result
}

var powersOfTen = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// ParsePlain is the fast path of Parse, for an unambiguous decimal with no other text.
func ParsePlain(text string, notation Notation) (float64, bool) {
	digits, isNegative := strings.CutPrefix(text, "-")
	mantissa := int64(0)
	markIndex := -1
	for index := range len(digits) {
		if digit := digits[index] - '0'; digit <= 9 {
			mantissa = 10*mantissa + int64(digit)
		} else if markIndex < 0 && isDecimalMark(digits, index, notation) {
			markIndex = index
		} else {
			return 0, false
		}
	}
	if len(digits) >= len(powersOfTen) {
		value, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
		return value, err == nil
	}
	// Both operands are exact, so the quotient is correctly rounded.
	value := float64(mantissa)
	if markIndex >= 0 {
		value /= powersOfTen[len(digits)-1-markIndex]
	}
	if isNegative {
		value = -value
	}
	return value, digits != ""
}

func isDecimalMark(digits string, index int, notation Notation) bool {
	mayGroupDigits := len(digits)-index == 4 && 0 < index && index <= 3 && digits[0] != '0'
	switch {
	case index == len(digits)-1:
		return false
	case digits[index] == '.':
		return notation == NotationLikelyPoint || notation == NotationPoint || (notation == NotationUnknown &&
			!mayGroupDigits)
	case digits[index] == ',':
		return notation == NotationComma || (notation != NotationPoint && !mayGroupDigits)
	}
	return false
}
