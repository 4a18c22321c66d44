package records

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

const (
	// From maxExactInteger on, a float64 stands for several integers.
	maxExactInteger = 1 << 53
	// minRoundedExponent is the exponent from which spreadsheets and printf shorten a number by rounding it.
	minRoundedExponent = 11
)

var (
	// exponentKeyPattern matches scientific notation. Without a mark or a sign, as in 12E3, the E is a letter.
	exponentKeyPattern = regexp.MustCompile(`^\d(?:[.,](\d+))?([eE]\+?)(\d+)$`)
	// periodKeyPattern and commaKeyPattern match an integer whose meaning depends on the decimal mark.
	periodKeyPattern = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}$`)
	commaKeyPattern  = regexp.MustCompile(`^[1-9]\d{0,2},000$`)
)

// parseKey returns the canonical form of a cell that is matched with the field name. That is "" if the cell is missing,
// or has an issue. It is the only source of identities, for records, fill_down and joins in every format.
func (in *input) parseKey(name string, cell *source.Cell, file *origin) (string, IssueKind) {
	if cell.Doubt != 0 {
		return "", issuesByDoubt[cell.Doubt]
	}
	text := cell.String()
	if name == in.mapping.PatientID && in.mapping.PatientKey != "" {
		text = strings.TrimPrefix(text, in.mapping.PatientKey+"|")
	}
	key := text
	if !isCanonicalKey(text) {
		key = in.normalizeLocalKey(text, cell.IsNumber)
	}
	switch {
	case in.mapping.missingSet[key] || (key == "" && isMissingCell(*cell)):
		return "", ""
	case strings.ContainsRune(text, utf8.RuneError):
		return "", IssueInvalidEncoding
	case key == "" || isRounded(*cell) || isSpreadsheetError(text):
		return "", IssueUnreadableKey
	case name != in.mapping.PatientID || in.mapping.Decimal != "" || !strings.Contains(text, "."):
	// As for 1,001, a patient who counted as two would lose protection.
	case periodKeyPattern.MatchString(key):
		return strings.Replace(key, ".", "", 1), ""
	// 12.000 is what a decimal type makes of 12, unless periods group digits.
	case file.notation == quantity.NotationUnknown && periodKeyPattern.MatchString(cleanText(text)):
		return "", IssueUnreadableKey
	}
	return key, ""
}

// isCanonicalKey recognizes the usual keys that normalizeKey does not change, to save its time.
func isCanonicalKey(text string) bool {
	hasDigit := false
	for _, character := range []byte(text) {
		if '0' <= character && character <= '9' {
			hasDigit = true
		} else if (character < 'a' || character > 'z') && character != '-' {
			return false
		}
	}
	return hasDigit && text[0] != '0'
}

// isRounded reports whether cell is a number whose floating-point type represents several integers by it.
func isRounded(cell source.Cell) bool {
	return cell.IsRounded || math.Abs(cell.Number) >= maxExactInteger
}

// isSpreadsheetError reports whether a formula gave no value, which would merge all records that it was meant to identify.
func isSpreadsheetError(text string) bool {
	errorTexts := []string{"#REF!", "#VALUE!", "#NAME?", "#NUM!", "#NULL!", "#DIV/0!", "#SPILL!", "#CALC!"}
	return strings.HasPrefix(text, "#") && slices.Contains(errorTexts, text)
}

// normalizeLocalKey is normalizeKey under the mapping's decimal mark.
func (in *input) normalizeLocalKey(text string, isNumber bool) string {
	if in.mapping.Decimal == "," && !isNumber {
		switch text := cleanText(text); {
		case periodKeyPattern.MatchString(text):
			return strings.Replace(text, ".", "", 1)
		case commaKeyPattern.MatchString(text):
			return removeZeroFraction(text)
		}
	}
	return normalizeKey(text)
}

// expandExponent returns the digits of an identifier in scientific notation, or "" if some may be lost.
// It returns any other text unchanged.
func expandExponent(text string) string {
	if !strings.ContainsAny(text, ".,+") {
		return text
	}
	parts := exponentKeyPattern.FindStringSubmatch(text)
	if parts == nil {
		return text
	}
	number, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	exponent, _ := strconv.Atoi(parts[3])
	fraction, marker := parts[1], parts[2]
	// Java writes every significant digit, and no sign. R writes a lowercase exponent only where that is shorter.
	isExact := len(fraction) >= exponent || marker == "E" || marker == "e" ||
		(marker == "e+" && len(text) <= exponent && exponent < minRoundedExponent)
	if err != nil || !isExact || number >= maxExactInteger {
		return ""
	}
	return strconv.FormatFloat(number, 'f', -1, 64)
}
