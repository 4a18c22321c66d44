package source

import (
	"bytes"
	"cmp"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
)

// otherSubjectTypes lists the subjects of an Observation, in FHIR R4 and R5, that are not patients.
var otherSubjectTypes = strings.Fields("Group Device Location Organization Procedure Practitioner Medication " +
	"Substance BiologicallyDerivedProduct NutritionProduct")

// placeholderPattern matches the numbers that registration enters for an unknown one, such as 999-99-9999, and
// the text that de-identification leaves.
var placeholderPattern = regexp.MustCompile(
	`(?i)^((0[ -]?){9,}|(9[ -]?){9,}|[x*#-]{3,}|\W*(redacted|masked|removed|anonymi[sz]ed|unknown|none|null|n/a)\W*)$`)

// The keys that are no identifier system.
const (
	keyID  = "id"
	keyURN = "urn"
	keyDay = "day"
)

// FHIRKeys declares what identifies a patient and a visit: "id", "urn", an identifier system or, for a visit, "day".
// Without a key, a reference identifies only a resource whose id it spells.
type FHIRKeys struct{ Patient, Visit string }

// RecordNumber is a patient's identifier of the type MR, as "system|value".
type RecordNumber struct{ PatientID, Number string }

// reference is an element of the FHIR type Reference.
type reference struct {
	Reference, Type string
	Identifier      identifier
}

// identifier is an element of the FHIR type Identifier.
type identifier struct {
	Type          codeableConcept
	System, Value string
}

// ParseReference returns the ID in a FHIR reference, and the resource type if it names one. The ID is 7 in
// "Patient/7", "urn:uuid:7" and "https://host/Patient/7/_history/2", and "system|7" in
// "Patient?identifier=system|7".
func ParseReference(text string) (resourceType, id string) {
	path, id, isConditional := strings.Cut(text, "?identifier=")
	if !isConditional {
		text, _, _ = strings.Cut(text, "/_history/")
		start := cmp.Or(strings.LastIndex(text, "/")+1, strings.LastIndex(text, ":")+1)
		path, id = strings.TrimSuffix(text[:start], "/"), text[start:]
	}
	return path[strings.LastIndex(path, "/")+1:], id
}

// resolveContained finds the subject and the Encounter that an Observation contains.
func (r *resource) resolveContained() {
	if r.Contained == nil {
		return
	}
	var contained []resource
	_ = json.Unmarshal(r.Contained, &contained) // An element of the wrong type leaves the others intact.
	for index := range contained {
		switch candidate := &contained[index]; "#" + candidate.ID {
		case r.Subject.Reference:
			r.subject = candidate
			candidate.ID = "" // It is local to its container, so it identifies nobody.
		case r.Encounter.Reference:
			r.encounter = candidate
		}
	}
}

// bundleEntries indexes the entries of one Bundle by each reference that may name them.
type bundleEntries map[string]*resource

func (e bundleEntries) addEntry(fullURL string, entry *resource) {
	if strings.HasPrefix(fullURL, "urn:") {
		_, entry.urn = ParseReference(fullURL)
	}
	for _, name := range []string{fullURL, entry.ResourceType + "/" + entry.ID} {
		if earlier := e[name]; earlier != nil &&
			(earlier.ID != entry.ID || !bytes.Equal(earlier.Identifier, entry.Identifier)) {
			e[name] = &resource{ResourceType: entry.ResourceType} // It identifies neither.
		} else if name != "" {
			e[name] = entry
		}
	}
}

// resolveReferences keeps what a nested Bundle has resolved.
func (e bundleEntries) resolveReferences(resources []*resource) {
	for _, parsed := range resources {
		parsed.subject = cmp.Or(parsed.subject, e[parsed.Subject.Reference])
		parsed.encounter = cmp.Or(parsed.encounter, e[parsed.Encounter.Reference])
	}
}

func (r *resource) hasOtherSubject() bool {
	subjectType, _ := ParseReference(r.Subject.Reference)
	return (r.subject != nil && !r.subject.hasType("Patient") && r.subject.ResourceType != invalidResource) ||
		slices.ContainsFunc(otherSubjectTypes, func(name string) bool {
			return strings.EqualFold(name, subjectType) || strings.EqualFold(name, r.Subject.Type)
		})
}

// listIdentifiers omits placeholders.
func (r *resource) listIdentifiers() (identifiers []identifier) {
	_ = json.Unmarshal(r.Identifier, &identifiers) // An invalid identifier has no Value.
	return slices.DeleteFunc(identifiers, func(listed identifier) bool {
		return listed.Value == "" || placeholderPattern.MatchString(listed.Value)
	})
}

// getIdentity returns what key declares to identify r, or "" if r lacks it or has several.
func (r *resource) getIdentity(key string) (identity string) {
	switch key {
	case "", keyID:
		return r.ID
	case keyURN:
		return r.urn
	}
	for _, listed := range r.listIdentifiers() {
		if listed.System == key && identity != "" && identity != listed.Value {
			return ""
		} else if listed.System == key {
			identity = listed.Value
		}
	}
	return identity
}

// resolveIdentity returns the identity under key of the resource to which r refers, or "". target is that resource,
// or nil if it is neither contained nor in the Bundle.
func (r reference) resolveIdentity(key string, target *resource) string {
	_, id := ParseReference(r.Reference)
	isURN, isContained := strings.HasPrefix(r.Reference, "urn:"), strings.HasPrefix(r.Reference, "#")
	isConditional := strings.Contains(r.Reference, "?identifier=")
	switch {
	case key == "" && (isContained || (isURN && target != nil && !strings.EqualFold(target.ID, id))):
		// A URN is local to its Bundle, and an id may be a template's.
	case key == "" || (key == keyID && !isURN && !isContained && !isConditional) || (key == keyURN && isURN):
		return id
	case target != nil:
		return target.getIdentity(key)
	case isConditional && strings.HasPrefix(id, key+"|"):
		return id[len(key)+1:]
	case r.Identifier.System == key && !placeholderPattern.MatchString(r.Identifier.Value):
		return r.Identifier.Value
	}
	return ""
}

// getPatientID returns the identity of a Patient, or "".
func (k FHIRKeys) getPatientID(patient *resource) string { return patient.getIdentity(k.Patient) }

// getSubjectID returns the identity of an Observation's patient, or "".
func (k FHIRKeys) getSubjectID(observation *resource) string {
	return observation.Subject.resolveIdentity(k.Patient, observation.subject)
}

// getVisit returns the identity of an Observation's Encounter, which is blank if it names none.
func (k FHIRKeys) getVisit(observation *resource, date string) Cell {
	encounter := observation.Encounter
	if k.Visit == keyDay {
		return Cell{Text: date}
	}
	id := encounter.resolveIdentity(k.Visit, observation.encounter)
	if id == "" && encounter.Reference != "" {
		return Cell{Text: encounter.Reference, Doubt: DoubtVisit}
	}
	return Cell{Text: id}
}

// appendRecordNumbers appends those of a Patient. One without a system may be another facility's.
func (k FHIRKeys) appendRecordNumbers(numbers []RecordNumber, patient *resource) []RecordNumber {
	if patient.Identifier == nil || !patient.hasType("Patient") {
		return numbers
	}
	isRecordNumber := func(coding fhirCoding) bool { return coding.Code == "MR" }
	for _, listed := range patient.listIdentifiers() {
		if listed.System != "" && slices.ContainsFunc(listed.Type.Coding, isRecordNumber) {
			numbers = append(numbers, RecordNumber{k.getPatientID(patient), listed.System + "|" + listed.Value})
		}
	}
	return numbers
}
