package source

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
)

// otherSubjectTypes lists the subjects of an Observation, in FHIR R4 and R5, that are not patients.
var otherSubjectTypes = strings.Fields("Group Device Location Organization Procedure Practitioner Medication " +
	"Substance BiologicallyDerivedProduct NutritionProduct")

// reference is an element of the FHIR type Reference.
type reference struct{ Reference, Type string }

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

func getReferencedID(text string) string {
	_, id := ParseReference(text)
	return id
}

// resolveSubject finds the patient of an Observation without the help of a Bundle.
func (r *resource) resolveSubject() {
	subjectType, id := ParseReference(r.Subject.Reference)
	r.patientID = id
	r.hasOtherSubject = slices.ContainsFunc(otherSubjectTypes, func(name string) bool {
		return strings.EqualFold(name, subjectType) || strings.EqualFold(name, r.Subject.Type)
	})
	localID, isContained := strings.CutPrefix(r.Subject.Reference, "#")
	if !isContained {
		return
	}
	// The id of a contained resource is local to its container, so it identifies nobody.
	r.patientID = ""
	var contained []resource
	_ = json.Unmarshal(r.Contained, &contained) // An element of the wrong type leaves the others intact.
	for _, subject := range contained {
		if subject.ID == localID {
			r.patientID = subject.getIdentifier()
			r.hasOtherSubject = !subject.hasType("Patient")
		}
	}
}

// resolveEntries replaces each subject that is the URN of an entry, which differs from one Bundle to the
// next, by that entry's own identity.
func resolveEntries(resources []*resource, entriesByURN map[string]*resource) {
	for _, parsed := range resources {
		if subject := entriesByURN[parsed.Subject.Reference]; subject != nil {
			parsed.patientID = subject.getEntryIdentity()
			parsed.hasOtherSubject = !subject.hasType("Patient")
			parsed.Subject.Reference = "" // An enclosing Bundle may reuse the URN.
		}
	}
}

func (r *resource) getEntryIdentity() string {
	if r.ID != "" {
		return r.ID
	}
	return cmp.Or(r.getIdentifier(), r.entryID)
}

// getIdentifier returns "system|value" for the medical record number, or else the first identifier.
func (r *resource) getIdentifier() (selected string) {
	var identifiers []struct {
		Type          codeableConcept
		System, Value string
	}
	_ = json.Unmarshal(r.Identifier, &identifiers) // An invalid identifier has no Value.
	for _, identifier := range identifiers {
		if identifier.Value == "" {
			continue
		}
		text := identifier.System + "|" + identifier.Value
		if slices.Contains(identifier.Type.Coding, struct{ Code string }{"MR"}) {
			return text
		}
		selected = cmp.Or(selected, text)
	}
	return selected
}
