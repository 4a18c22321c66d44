package source

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Encounter holds the elements of a FHIR Encounter that may identify a visit. Each may be empty.
type Encounter struct {
	// ID is the local id if IsContained. Identifiers is the result of encodeIdentifiers.
	ID, Identifiers string
	// StartDay is as written. StartTime is empty for a date, and in UTC if it has a time zone.
	StartDay, StartTime string
	IsContained         bool
	HasVisitNumber      bool
	// HasOnlyPatientID marks a contained Encounter whose only identifier is the ID of the Observation's patient.
	HasOnlyPatientID bool
	// onlySystem and onlyValue are set if the Encounter has exactly one identifier, which is no visit number.
	onlySystem, onlyValue string
}

// GetEncounter returns the Encounter of row if the field name is its reference to that, or else nil.
// The field keeps the reference as written, because joined files name it that way.
func (b *Block) GetEncounter(name string, row int) *Encounter {
	if b.encountersByRow == nil || !strings.EqualFold(name, FHIREncounter) {
		return nil
	}
	return b.encountersByRow[row]
}

// GetKey distinguishes contained Encounters that share a local id. It returns "" if no element does.
func (e *Encounter) GetKey() string { return cmp.Or(e.Identifiers, e.StartDay) }

// addEncounter records the Encounter of observation for the next row.
func (b *Block) addEncounter(observation *resource) {
	encounter := observation.encounter
	if encounter == nil {
		return
	}
	if encounter.IsContained && encounter.onlyValue != "" {
		encounter.HasOnlyPatientID = observation.patientID == encounter.onlyValue ||
			observation.patientID == identifier{System: encounter.onlySystem, Value: encounter.onlyValue}.String()
	}
	if b.encountersByRow == nil {
		b.encountersByRow = map[int]*Encounter{}
	}
	b.encountersByRow[len(b.Lines)] = encounter
}

// resolveEncounter sets the encounter and the encounterKey of an Observation whose Encounter is contained.
func (r *resource) resolveEncounter() {
	localID, isContained := strings.CutPrefix(r.Encounter.Reference, "#")
	if !isContained {
		return
	}
	// The id of a contained resource is local to its container, so several visits may share it.
	var contained []resource
	_ = json.Unmarshal(r.Contained, &contained) // An element of the wrong type leaves the others intact.
	var encounter Encounter
	for _, candidate := range contained {
		if candidate.ID == localID && candidate.hasType("Encounter") {
			encounter = candidate.describeEncounter()
		}
	}
	encounter.ID, encounter.IsContained = localID, true
	r.encounter, r.encounterKey = &encounter, encounter.GetKey()
}

// encounterEntryKey holds an entry's fullUrl and its subject reference as written.
type encounterEntryKey struct{ urn, subject string }

// encounterEntries indexes the Encounters of one Bundle. The entry under the empty subject may be any patient's.
// An entry can cause an issue, but never changes a row: distinct visits may have equal entries.
type encounterEntries map[encounterEntryKey]*Encounter

func (e encounterEntries) addEntry(urn string, entry *resource) {
	if !entry.hasType("Encounter") || entry.isNested {
		return
	}
	encounter := entry.describeEncounter()
	if subject := entry.Subject.Reference; !strings.HasPrefix(subject, "#") {
		e[encounterEntryKey{urn, subject}] = &encounter
	}
	e[encounterEntryKey{urn: urn}] = &encounter
}

// resolveReferences sets the encounter of each resource that names an entry by its URN.
func (e encounterEntries) resolveReferences(resources []*resource) {
	for _, parsed := range resources {
		if urn := parsed.Encounter.Reference; parsed.encounter == nil && !parsed.isNested {
			parsed.encounter = cmp.Or(
				e[encounterEntryKey{urn, parsed.Subject.Reference}],
				e[encounterEntryKey{urn: urn}],
			)
		}
		parsed.isNested = true
	}
}

func (r *resource) describeEncounter() Encounter {
	identifiers, start := r.listVisitIdentifiers(), r.getPeriodStart()
	day, _, hasTime := strings.Cut(start, "T")
	encounter := Encounter{
		ID: r.ID, Identifiers: encodeIdentifiers(identifiers), StartDay: day,
		HasVisitNumber: len(identifiers) > 0 && identifiers[0].hasType("VN"),
	}
	if len(identifiers) == 1 && !encounter.HasVisitNumber {
		encounter.onlySystem, encounter.onlyValue = identifiers[0].System, identifiers[0].Value
	}
	if instant, err := time.Parse(time.RFC3339, start); err == nil {
		encounter.StartTime = instant.UTC().Format(time.RFC3339)
	} else if hasTime {
		encounter.StartTime = start
	}
	return encounter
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

// listVisitIdentifiers returns the visit numbers (VN) of an Encounter, or else all its identifiers except
// placeholders, account numbers (AN) and record numbers (MR).
func (r *resource) listVisitIdentifiers() (identifiers []identifier) {
	_ = json.Unmarshal(r.Identifier, &identifiers) // An invalid identifier has no Value.
	identifiers = slices.DeleteFunc(identifiers, func(listed identifier) bool {
		return listed.Value == "" || placeholderPattern.MatchString(listed.Value) ||
			listed.hasType("AN") || listed.hasType("MR")
	})
	hasVisitNumber := slices.ContainsFunc(identifiers, func(listed identifier) bool { return listed.hasType("VN") })
	return slices.DeleteFunc(
		identifiers,
		func(listed identifier) bool { return listed.hasType("VN") != hasVisitNumber },
	)
}

// encodeIdentifiers returns a key that ignores the order of identifiers. Hexadecimal keeps the separators unambiguous.
func encodeIdentifiers(identifiers []identifier) string {
	var keys []string
	for _, listed := range identifiers {
		keys = append(keys, fmt.Sprintf("%x|%x;", listed.System, listed.Value))
	}
	slices.Sort(keys)
	return strings.Join(slices.Compact(keys), "")
}
