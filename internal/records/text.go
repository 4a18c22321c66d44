package records

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/width"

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
	return !cell.IsNumber && isMissingToken(strings.ToLower(cleanText(cell.Text)))
}

// normalizeText returns a form in which differences of case, spacing and number format vanish.
func normalizeText(text string) string {
	text = strings.Join(strings.Fields(strings.ToLower(cleanText(text))), " ")
	if number, isNumber := quantity.ParsePlain(text, quantity.NotationLikelyPoint); isNumber && len(text) <= 15 {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	return text
}

// normalizeKey returns the canonical form of an identifier, or "" if it is unusable.
func normalizeKey(cell source.Cell) string {
	key := normalizeCode(cell.String())
	if isMissingToken(key) || strings.Contains(key, "e+") && roundedKeyPattern.MatchString(key) {
		return ""
	}
	return key
}

// normalizeCode is normalizeKey for test codes, where "Na" is sodium. Exports disagree on "007",
// 7 and "7.0", and a patient who counted as two would lose protection.
func normalizeCode(code string) string {
	if !utf8.ValidString(code) {
		return code // A binary identifier, such as a UUID.
	}
	code = strings.ToLower(cleanText(code))
	whole, fraction, _ := strings.Cut(code, ".")
	if whole == "" || strings.Trim(whole, "0123456789") != "" || strings.Trim(fraction, "0") != "" {
		return code
	}
	for len(whole) > 1 && whole[0] == '0' {
		whole = whole[1:]
	}
	return whole
}

// cleanText converts full-width characters, and removes spaces and invisible padding at both ends.
func cleanText(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return text
	}
	return strings.TrimFunc(norm.NFC.String(width.Fold.String(text)), func(character rune) bool {
		return unicode.IsSpace(character) || unicode.In(character, unicode.Cc, unicode.Cf)
	})
}
