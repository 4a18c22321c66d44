package records

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"cirrus.example/cirrus/internal/records/quantity"
	"cirrus.example/cirrus/internal/records/source"
)

// roundedKeyPattern matches a long identifier that a spreadsheet saved in scientific notation.
var roundedKeyPattern = regexp.MustCompile(`^\d([.,]\d+)?e\+\d+$`)

// isMissingToken reports whether lowercase text is a common spelling of a missing value.
func isMissingToken(text string) bool {
	switch text {
	case "", "na", "n/a", "#n/a", "<na>", "n.a.", "nan", "nat", "null", "none", `\n`, "?", ".", "-", "--", "–", "—":
		return true
	}
	return false
}

func isMissingCell(cell source.Cell) bool {
	return !cell.IsNumber && isMissingToken(strings.ToLower(strings.TrimSpace(cell.Text)))
}

// normalizeText returns a form in which differences of case, spacing and number format vanish.
func normalizeText(text string) string {
	text = strings.Join(strings.Fields(strings.ToLower(norm.NFC.String(text))), " ")
	if number, isNumber := quantity.ParsePlain(text, quantity.NotationLikelyPoint); isNumber && len(text) <= 15 {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	return text
}

// normalizeKey returns the canonical form of an identifier or code, or "" if it is unusable.
// Exports disagree on "007", 7 and "7.0", and a patient who counted as two would lose protection.
func normalizeKey(cell source.Cell) string {
	key := cell.String()
	if !utf8.ValidString(key) {
		return key // A binary identifier, such as a UUID.
	}
	key = strings.ToLower(strings.TrimSpace(key))
	if isMissingToken(key) || strings.Contains(key, "e+") && roundedKeyPattern.MatchString(key) {
		return ""
	}
	whole, fraction, _ := strings.Cut(key, ".")
	if whole == "" || strings.Trim(whole, "0123456789") != "" || strings.Trim(fraction, "0") != "" {
		return key
	}
	for len(whole) > 1 && whole[0] == '0' {
		whole = whole[1:]
	}
	return whole
}
