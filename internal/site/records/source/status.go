package source

import (
	"strings"
	"unicode"
)

// Status is the state of a result. Of two results at one time, the one with the higher Status counts.
type Status int

// The statuses. The zero value applies to a result that names none.
const (
	StatusUnknown Status = iota - 2
	StatusPreliminary
	StatusFinal
	StatusCorrected
	StatusRetracted
)

// ParseStatus reads a status of FHIR, its letter in HL7 v2 (table 0085), or a laboratory system's word for it.
// Case, punctuation and the word "result" are ignored.
func ParseStatus(text string) Status {
	switch normalizeStatus(text) {
	case "", "final", "finalized", "verified", "authverified", "validated", "complete", "completed", "resulted",
		"f", "u", "v":
		return StatusFinal
	// The status "unknown" of FHIR does not withdraw a result.
	case "preliminary", "prelim", "registered", "partial", "pending", "inprocess", "inprogress", "unknown", "p",
		"i", "r", "s":
		return StatusPreliminary
	case "corrected", "amended", "appended", "modified", "edited", "editedresultfinal", "c", "a", "b":
		return StatusCorrected
	case "enteredinerror", "inerror", "cancelled", "canceled", "deleted", "retracted", "withdrawn", "x", "d", "w":
		return StatusRetracted
	}
	return StatusUnknown
}

// IsCancellation reports whether text is the StatusRetracted of an order without a result, which withdraws no other record.
func IsCancellation(text string) bool {
	status := normalizeStatus(text)
	return status == "x" || status == "cancelled" || status == "canceled"
}

func normalizeStatus(text string) string {
	words := strings.FieldsFunc(strings.ToLower(text), func(character rune) bool {
		return unicode.IsSpace(character) || strings.ContainsRune("-_.,()", character)
	})
	return strings.TrimSuffix(strings.TrimSuffix(strings.Join(words, ""), "results"), "result")
}
