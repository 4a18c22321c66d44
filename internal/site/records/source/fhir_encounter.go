package source

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// GetEncounterKey returns the encounterKey of row if the field name is its reference to a contained FHIR Encounter.
// The field keeps the reference as written, because joined files name it that way.
func (b *Block) GetEncounterKey(name string, row int) (key string, isContained bool) {
	key, isContained = b.encounterKeysByRow[row]
	return key, isContained && strings.EqualFold(name, FHIREncounter)
}

// addEncounterKey records the encounterKey of observation for the next row, if its Encounter is contained.
func (b *Block) addEncounterKey(observation *resource) {
	if !strings.HasPrefix(observation.Encounter.Reference, "#") {
		return
	}
	if b.encounterKeysByRow == nil {
		b.encounterKeysByRow = map[int]string{}
	}
	b.encounterKeysByRow[len(b.Lines)] = observation.encounterKey
}

// resolveEncounter sets the encounterKey of an Observation whose Encounter is contained.
func (r *resource) resolveEncounter() {
	localID, isContained := strings.CutPrefix(r.Encounter.Reference, "#")
	if !isContained {
		return
	}
	// The id of a contained resource is local to its container, so several visits may share it.
	var contained []resource
	_ = json.Unmarshal(r.Contained, &contained) // An element of the wrong type leaves the others intact.
	for _, encounter := range contained {
		if encounter.ID == localID && encounter.hasType("Encounter") {
			day, _, _ := strings.Cut(encounter.getPeriodStart(), "T")
			r.encounterKey = cmp.Or(encounter.encodeVisitIdentifiers(), day)
		}
	}
}

// getPeriodStart returns the start of an Encounter, or "" if it names no day.
func (r *resource) getPeriodStart() string {
	var period struct{ Start string }
	_ = json.Unmarshal(r.Period, &period) // An invalid period has no Start.
	if len(period.Start) < len(time.DateOnly) {
		return ""
	}
	return period.Start
}

// encodeVisitIdentifiers returns a key for the visit numbers (VN) of an Encounter, or else for all its identifiers
// except placeholders, account numbers (AN) and record numbers (MR). Hexadecimal keeps the separators unambiguous.
func (r *resource) encodeVisitIdentifiers() string {
	var identifiers []identifier
	_ = json.Unmarshal(r.Identifier, &identifiers) // An invalid identifier has no Value.
	identifiers = slices.DeleteFunc(identifiers, func(listed identifier) bool {
		return listed.Value == "" || placeholderPattern.MatchString(listed.Value) ||
			listed.hasType("AN") || listed.hasType("MR")
	})
	hasVisitNumber := slices.ContainsFunc(identifiers, func(listed identifier) bool { return listed.hasType("VN") })
	var keys []string
	for _, listed := range identifiers {
		if listed.hasType("VN") == hasVisitNumber {
			keys = append(keys, fmt.Sprintf("%x|%x;", listed.System, listed.Value))
		}
	}
	slices.Sort(keys)
	return strings.Join(slices.Compact(keys), "")
}
