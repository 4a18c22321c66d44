package source

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// templateIDPattern matches the ids that a template may give the Encounter of every Bundle, such as "encounter",
// "1" and "enc-001", and the empty id.
var templateIDPattern = regexp.MustCompile(`^\D*0*\d?$`)

// GetGroupCell returns the cell by which row is grouped, given its cell of the field name. They differ for a
// resolved FHIR encounter, whose field keeps the reference as written, because joined files name it that way.
func (b *Block) GetGroupCell(name string, row int, cell Cell) Cell {
	if key, isResolved := b.encounterKeysByRow[row]; isResolved && strings.EqualFold(name, FHIREncounter) {
		return Cell{Text: key}
	}
	return cell
}

// addEncounterKey records the encounterKey of observation for the next row, unless the field has the same text.
func (b *Block) addEncounterKey(observation *resource) {
	if observation.encounterKey == getReferencedID(observation.Encounter.Reference) {
		return
	}
	if b.encounterKeysByRow == nil {
		b.encounterKeysByRow = map[int]string{}
	}
	b.encounterKeysByRow[len(b.Lines)] = observation.encounterKey
}

// resolveEncounter sets the encounterKey of an Observation without the help of a Bundle.
func (r *resource) resolveEncounter() {
	localID, isContained := strings.CutPrefix(r.Encounter.Reference, "#")
	if !isContained {
		r.encounterKey = getReferencedID(r.Encounter.Reference)
		return
	}
	// The id of a contained resource is local to its container, so it identifies no visit.
	var contained []resource
	_ = json.Unmarshal(r.Contained, &contained) // An element of the wrong type leaves the others intact.
	for _, encounter := range contained {
		if encounter.ID == localID && encounter.hasType("Encounter") {
			day, _, _ := strings.Cut(encounter.getPeriodStart(), "T")
			r.encounterKey = cmp.Or(encounter.encodeVisitIdentifiers(), day)
		}
	}
}

// encounterURN has the subject, so that an Encounter can neither match nor displace that of another patient.
type encounterURN struct{ subjectID, urn string }

// encounterIndex holds the encounterKey of each Encounter entry of one Bundle.
type encounterIndex map[encounterURN]string

func (i encounterIndex) addEntry(urn string, entry *resource) {
	// The local id of a contained subject may be that of any patient.
	if entry.hasType("Encounter") && !strings.HasPrefix(entry.Subject.Reference, "#") {
		i[encounterURN{entry.getSubjectID(), urn}] = entry.getEncounterIdentity(getReferencedID(urn))
	}
}

// resolveReferences sets the encounterKey of each resource whose encounter is an entry with its subject, or with none.
func (i encounterIndex) resolveReferences(resources []*resource) {
	for _, parsed := range resources {
		urn := parsed.Encounter.Reference
		key := cmp.Or(i[encounterURN{parsed.getSubjectID(), urn}], i[encounterURN{urn: urn}])
		if key != "" && !parsed.hasEncounterEntry {
			parsed.encounterKey, parsed.hasEncounterEntry = key, true
		}
	}
}

// getSubjectID falls back to patientID, because resolveEntries clears the reference.
func (r *resource) getSubjectID() string {
	return cmp.Or(getReferencedID(r.Subject.Reference), r.patientID)
}

// getEncounterIdentity returns the encounterKey for an Encounter entry whose URN has the ID urnID.
func (r *resource) getEncounterIdentity(urnID string) string {
	if r.ID == urnID || !templateIDPattern.MatchString(r.ID) {
		return r.ID
	}
	identifiers, start := r.encodeVisitIdentifiers(), r.getPeriodStart()
	if identifiers == "" && (r.ID == "" || start == "") {
		return urnID
	}
	return fmt.Sprintf("%x|%x|%s", r.ID, start, identifiers)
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
// except placeholders and account numbers (AN). It is hexadecimal, so that key normalization merges no two.
func (r *resource) encodeVisitIdentifiers() string {
	var identifiers []identifier
	_ = json.Unmarshal(r.Identifier, &identifiers) // An invalid identifier has no Value.
	identifiers = slices.DeleteFunc(identifiers, func(listed identifier) bool {
		return listed.Value == "" || placeholderPattern.MatchString(listed.Value) || listed.hasType("AN")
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
