package records

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/width"

	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

const quoteMarks = "\"'`‘’“”"

// groupedKeyPattern matches an identifier that was formatted as a number with thousands separators.
var groupedKeyPattern = regexp.MustCompile(
	`^[1-9]\d{0,2}((,\d{3})+(\.0+)?|([ '’\x{a0}\x{202f}]\d{3})+|(\.\d{3}){2,}|(\.\d{3})+,0+)$`,
)

var (
	// referencePattern matches a FHIR reference, which is relative or has an HTTP base URL. Only the case of the type
	// tells such a URL from a path such as P17/encounter/1.
	referencePattern = regexp.MustCompile(
		`^((?i:https?)://.*/(Patient|Encounter)|/?(?i:patient|encounter))(/[^/]*(/_history/.*)?|\?identifier=.*)$`,
	)
	// nestedEncounterPattern matches a URL whose encounter ID may be unique only for its patient.
	nestedEncounterPattern = regexp.MustCompile(`/(Patient|(?i:patients))/[^/]+/Encounter/`)
)

// isMissingToken reports whether lowercase text is a common spelling of a missing value.
func isMissingToken(text string) bool {
	switch text {
	case "", "na", "n/a", "#n/a", "<na>", "n.a.", "nan", "nat", "null", "none", `\n`, "?", ".", "-", "--", "–", "—":
		return true
	}
	return false
}

func isMissingCell(cell source.Cell) bool {
	if cell.IsNumber || cell.Doubt != 0 || (cell.Text != "" && '0' <= cell.Text[0] && cell.Text[0] <= '9') {
		return false
	}
	return isMissingToken(strings.ToLower(cleanText(cell.Text)))
}

// foldText returns a form in which differences of case and spacing vanish.
func foldText(text string) string {
	return strings.Join(strings.Fields(strings.ToLower(cleanText(text))), " ")
}

// normalizeNumber is foldText for a numeric column, where differences of number format vanish too.
func normalizeNumber(text string) string {
	text = foldText(text)
	if number, isNumber := quantity.ParsePlain(text, quantity.NotationLikelyPoint); isNumber && len(text) <= 15 {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	return text
}

// normalizeKey returns the canonical form of an identifier, or "" if it is unusable. Exports disagree on
// "007", 7 and "7.0", and a patient who counted as two would lose protection.
func normalizeKey(text string) string {
	key := strings.ToLower(removeReferencePrefix(expandExponent(cleanText(text))))
	if !isDigits(key) {
		if isMissingToken(key) {
			return ""
		}
		key = removeKeyFormat(key)
	}
	for len(key) > 1 && key[0] == '0' && isDigits(key) {
		key = key[1:]
	}
	return key
}

// removeKeyFormat removes the prefix of a URN, the braces of a GUID, and a number's format.
func removeKeyFormat(key string) string {
	key = strings.TrimPrefix(key, "urn:uuid:")
	key = removeEnclosure(key, "{", "}")
	if !strings.ContainsAny(key, ",. '’\u00a0\u202f") {
		return key
	}
	if !groupedKeyPattern.MatchString(key) {
		return removeZeroFraction(key)
	}
	if strings.Contains(key, ",") && strings.Contains(key, ".") {
		key = key[:strings.LastIndexAny(key, ",.")]
	}
	return strings.Join(strings.FieldsFunc(key, func(character rune) bool { return !unicode.IsDigit(character) }), "")
}

// removeReferencePrefix returns the ID in a reference to a Patient or an Encounter. It returns any other
// key unchanged, because the prefix of one such as "P17/encounter/1" distinguishes patients.
func removeReferencePrefix(key string) string {
	if strings.ContainsAny(key, "/?") && referencePattern.MatchString(key) && !nestedEncounterPattern.MatchString(key) {
		_, key = source.ParseReference(key)
	}
	return key
}

// foldCode removes the differences of case, padding and a zero fraction. Unlike in a key, leading zeros count.
func foldCode(code string) string { return strings.ToLower(removeZeroFraction(cleanText(code))) }

// removeZeroFraction returns "7" for "7.0" and "7,00", as which exports write an integer column that has nulls.
func removeZeroFraction(text string) string {
	markIndex := strings.IndexAny(text, ".,")
	if markIndex > 0 && isDigits(strings.TrimPrefix(text[:markIndex], "-")) &&
		strings.Trim(text[markIndex+1:], "0") == "" {
		return text[:markIndex]
	}
	return text
}

func isDigits(text string) bool {
	return text != "" &&
		!strings.ContainsFunc(text, func(character rune) bool { return character < '0' || character > '9' })
}

func removeEnclosure(text, prefix, suffix string) string {
	if len(text) >= len(prefix)+len(suffix) && strings.HasPrefix(text, prefix) && strings.HasSuffix(text, suffix) {
		return text[len(prefix) : len(text)-len(suffix)]
	}
	return text
}

// cleanText removes padding, and the guards with which exports keep a spreadsheet from dropping leading
// zeros: ="007", '007 and quotes.
func cleanText(text string) string {
	text = trimPadding(text)
	first, _ := utf8.DecodeRuneInString(text)
	if first != '=' && !strings.ContainsRune(quoteMarks, first) {
		return text
	}
	text = removeEnclosure(text, `="`, `"`)
	text = removeEnclosure(text, `=T("`, `")`)
	return trimPadding(strings.Trim(text, quoteMarks))
}

// trimPadding converts full-width characters, and removes spaces and invisible padding at both ends.
func trimPadding(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return text
	}
	return strings.TrimFunc(norm.NFC.String(width.Fold.String(text)), func(character rune) bool {
		return unicode.IsSpace(character) || unicode.In(character, unicode.Cc, unicode.Cf)
	})
}

// removeIntegerFormat returns the digits of an integer code that was written as 1e+05, 4.0762499E7 or 50,983, and any
// other text unchanged.
func removeIntegerFormat(text string) string {
	if groupedKeyPattern.MatchString(text) {
		return removeKeyFormat(text)
	} else if digits := expandExponent(text); isDigits(digits) {
		return digits
	}
	return text
}
