package records

import (
	"math"
	"regexp"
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

// parsePatientID returns the identity of the patient whom a cell of file names, or "" if the cell does
// not determine one. It is the only source of identities, for records, fill_down and joins in every format.
func (in *input) parsePatientID(cell source.Cell, file *source.Table) string {
	if isRounded(cell) || isMisencoded(cell, file) {
		return ""
	}
	text := cell.String()
	if !in.hasUndeclaredPeriod(text) {
		return in.parseKey(cell)
	}
	// An ID is no fraction, so 12.345 is 12345. But 12.000 is 12 or 12000.
	thousands, units, _ := strings.Cut(cleanText(text), ".")
	switch {
	case in.mapping.missingSet[thousands+units]:
		return ""
	case units != "000":
		return thousands + units
	case selectNotation(in.mapping, &inputFile{Table: file}) == quantity.NotationUnknown:
		return ""
	}
	return thousands
}

// hasUndeclaredPeriod reports whether text is an ID such as 12.345, and the mapping has no decimal mark.
func (in *input) hasUndeclaredPeriod(text string) bool {
	return in.mapping.Decimal == "" && strings.Contains(text, ".") && periodKeyPattern.MatchString(cleanText(text))
}

// parseKey returns the canonical form of an identifier, or "" if it is unusable or declared missing.
func (in *input) parseKey(cell source.Cell) string {
	if key := in.normalizeLocalKey(cell); !in.mapping.missingSet[key] && !isSpreadsheetError(cell) && !isRounded(cell) {
		return key
	}
	return ""
}

// isRounded reports whether cell is a number whose floating-point type represents several integers by it.
func isRounded(cell source.Cell) bool {
	return cell.IsRounded || math.Abs(cell.Number) >= maxExactInteger
}

// isSpreadsheetError reports whether a formula gave no value, which would merge all records that it was meant to identify.
func isSpreadsheetError(cell source.Cell) bool {
	switch cell.Text {
	case source.UncalculatedFormula, "#REF!", "#VALUE!", "#NAME?", "#NUM!", "#NULL!", "#DIV/0!", "#SPILL!", "#CALC!":
		return true
	}
	return false
}

// normalizeLocalKey is normalizeKey under the mapping's decimal mark.
func (in *input) normalizeLocalKey(cell source.Cell) string {
	if in.mapping.Decimal == "," {
		switch text := cleanText(cell.String()); {
		case periodKeyPattern.MatchString(text):
			return strings.Replace(text, ".", "", 1)
		case commaKeyPattern.MatchString(text):
			return removeZeroFraction(text)
		}
	}
	return normalizeKey(cell)
}

// isMisencoded reports whether a cell of a text file has bytes that are not UTF-8, or their replacement.
func isMisencoded(cell source.Cell, file *source.Table) bool {
	return !mayHoldBytes(file) && strings.ContainsRune(cell.Text, utf8.RuneError)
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
