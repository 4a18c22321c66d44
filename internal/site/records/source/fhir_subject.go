package source

import (
	"cmp"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
)

// otherSubjectTypes lists the subjects of an Observation, in FHIR R4 and R5, that are not patients.
var otherSubjectTypes = strings.Fields("Group Device Location Organization Procedure Practitioner Medication " +
	"Substance BiologicallyDerivedProduct NutritionProduct")

// reference is an element of the FHIR type Reference.
type reference struct{ Reference, Type string }

// Subject describes a Patient resource, or the patient whom an Observation names by a URN.
type Subject struct {
	Line int
	// EntryID is the ID in the URN, or else in the reference. It is also the PatientID, unless a Bundle entry gives another.
	EntryID, PatientID string
	// BirthDate is empty if it is unknown, and Gender unless it is male or female.
	BirthDate, Gender string
	// Identifiers holds the medical record numbers, if HasRecordNumber, or else all identifiers of the person.
	Identifiers     []Identifier
	HasRecordNumber bool
	// HasUnverifiedID marks a PatientID that is an identifier, but no medical record number with a system.
	HasUnverifiedID bool
	// HasOnlySubscriberNumber marks a patient without an id, whose only identifier relatives may share.
	HasOnlySubscriberNumber bool
	// ReplacedID names an Observation that is read as superseded, but may be another result. It excludes all other
	// fields except Line, PatientID and ReplacedCells, which holds the requested fields of its first row.
	ReplacedID    string
	ReplacedCells []Cell
}

// Identifier is a value and its namespace. Assigner is the assigner's display, or else AssignerReference.
// Both are empty unless System is.
type Identifier struct{ System, Value, Assigner, AssignerReference string }

// IsEqual ignores an assigner that only one of the identifiers has.
func (i Identifier) IsEqual(other Identifier) bool {
	return i.Value == other.Value && i.HasNamespaceOf(other)
}

// HasNamespaceOf reports whether the systems are equal, and the assigners do not differ.
func (i Identifier) HasNamespaceOf(other Identifier) bool {
	return i.System == other.System && !areDifferent(i.Assigner, other.Assigner)
}

// HasOtherReferenceThan reports whether both assigners have a reference, and those differ.
func (i Identifier) HasOtherReferenceThan(other Identifier) bool {
	return areDifferent(i.AssignerReference, other.AssignerReference)
}

func (b *Block) addSubject(subject *Subject, line int) {
	if subject == nil || subject.Line != 0 {
		return
	}
	subject.Line = line
	b.Subjects = append(b.Subjects, *subject)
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

func getReferencedID(text string) string {
	_, id := ParseReference(text)
	return id
}

// resolveSubject finds the patient of an Observation without the help of a Bundle.
func (r *resource) resolveSubject() {
	subjectType, id := ParseReference(r.Subject.Reference)
	r.patientID = id
	if strings.HasPrefix(r.Subject.Reference, "urn:") {
		r.urnSubject = &Subject{EntryID: id, PatientID: id}
	}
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
			r.urnSubject = subject.describeSubject(r.patientID)
			r.hasOtherSubject = !subject.hasType("Patient")
		}
	}
}

// resolveEntries replaces each subject that is the URN of an entry, which differs from one Bundle to the
// next, by that entry's own identity.
func resolveEntries(resources []*resource, entriesByURN map[string]*resource) {
	subjectsByEntry := map[*resource]*Subject{}
	for _, parsed := range resources {
		if subject := entriesByURN[parsed.Subject.Reference]; subject != nil {
			if subjectsByEntry[subject] == nil {
				subjectsByEntry[subject] = subject.describeSubject(subject.getEntryIdentity())
			}
			parsed.urnSubject = subjectsByEntry[subject]
			parsed.patientID = parsed.urnSubject.PatientID
			parsed.hasOtherSubject = !subject.hasType("Patient")
			parsed.Subject.Reference = "" // An enclosing Bundle may reuse the URN.
			subject.isURNSubject = true
		}
	}
	isReferenced := map[string]bool{}
	for _, parsed := range resources {
		if parsed.Subject.Reference != "" && parsed.patientID != "" && !parsed.hasOtherSubject {
			isReferenced[parsed.patientID] = true
		}
	}
	for _, parsed := range resources {
		if id := cmp.Or(parsed.ID, parsed.entryID); isReferenced[id] {
			parsed.referencedID = id
		}
	}
}

// describePatient returns the subject of a Patient that its Bundle references by id, or that has an id and an
// identifier, as in a bulk export. Otherwise it returns nil.
func (r *resource) describePatient() *Subject {
	if !r.hasType("Patient") || (r.referencedID == "" && (r.isURNSubject || r.ID == "")) {
		return nil
	}
	subject := r.describeSubject(cmp.Or(r.referencedID, r.getEntryIdentity()))
	if r.referencedID == "" && !subject.HasRecordNumber {
		subject.Identifiers = slices.DeleteFunc(subject.Identifiers, r.isFamilyIdentifier)
		if len(subject.Identifiers) == 0 || r.hasRoleID() {
			return nil
		}
	}
	subject.EntryID = cmp.Or(subject.EntryID, subject.PatientID)
	return subject
}

// isFamilyIdentifier reports a subscriber number (SN) without a birth date to tell the family's members apart.
func (r *resource) isFamilyIdentifier(candidate Identifier) bool {
	return r.BirthDate == "" && slices.ContainsFunc(r.listIdentifiers(), func(listed identifier) bool {
		return listed.hasType("SN") && listed.System == candidate.System && listed.Value == candidate.Value
	})
}

func (r *resource) describeSubject(patientID string) *Subject {
	identifiers := r.listIdentifiers()
	subject := &Subject{
		EntryID: r.entryID, PatientID: patientID, BirthDate: r.BirthDate,
		HasRecordNumber: slices.ContainsFunc(identifiers, identifier.isRecordNumber),
	}
	if r.Gender == "male" || r.Gender == "female" {
		subject.Gender = r.Gender
	}
	subject.HasOnlySubscriberNumber = len(identifiers) == 1 && identifiers[0].hasType("SN") &&
		patientID == r.entryID && patientID != r.ID
	for _, listed := range identifiers {
		if listed.isRecordNumber() == subject.HasRecordNumber {
			subject.Identifiers = append(
				subject.Identifiers,
				Identifier{listed.System, listed.Value, listed.getAssigner(), listed.getAssignerReference()},
			)
		}
		if listed.String() == patientID {
			subject.HasUnverifiedID = !listed.isRecordNumber() || listed.System == ""
		}
	}
	return subject
}

// hasRoleID recognizes a template, which gives the entry of every Bundle the name of its role.
func (r *resource) hasRoleID() bool {
	return strings.EqualFold(r.ID, "patient") || strings.EqualFold(r.ID, "subject")
}

func (r *resource) getEntryIdentity() string {
	isRole := r.entryID != "" && r.hasRoleID()
	if r.ID != "" && !isRole {
		return r.ID
	}
	// The order of several identifiers has no meaning, so the first may be a visit's or an insurer's.
	// A subscriber number (SN) is that of a whole family.
	identifiers := r.listIdentifiers()
	isAmbiguous := len(identifiers) > 1 || (len(identifiers) == 1 && identifiers[0].hasType("SN"))
	if isAmbiguous && !slices.ContainsFunc(identifiers, identifier.isRecordNumber) {
		return cmp.Or(r.entryID, r.getIdentifier())
	}
	return cmp.Or(r.getIdentifier(), r.entryID)
}

// identifier is an element of the FHIR type Identifier.
type identifier struct {
	Type          codeableConcept
	System, Value string
	Assigner      struct{ Reference, Display string }
}

// getAssigner prefers the display, because a reference may differ from one Bundle to the next.
func (i identifier) getAssigner() string {
	if i.System != "" {
		return ""
	}
	return cmp.Or(strings.ToLower(i.Assigner.Display), i.getAssignerReference())
}

// getAssignerReference omits a URN, which is local to its Bundle.
func (i identifier) getAssignerReference() string {
	if i.System != "" || strings.HasPrefix(i.Assigner.Reference, "urn:") {
		return ""
	}
	return getReferencedID(i.Assigner.Reference)
}

func (i identifier) String() string { return i.System + "|" + i.Value }

func (i identifier) isRecordNumber() bool { return i.hasType("MR") }

func (i identifier) hasType(code string) bool {
	return slices.ContainsFunc(i.Type.Coding, func(coding fhirCoding) bool { return coding.Code == code })
}

// placeholderPattern matches the numbers that registration enters for an unknown one, such as 999-99-9999, and
// the text that de-identification leaves.
var placeholderPattern = regexp.MustCompile(
	`(?i)^((0[ -]?){9,}|(9[ -]?){9,}|[x*#-]{3,}|\W*(redacted|masked|removed|anonymi[sz]ed|unknown|none|null|n/a)\W*)$`)

// listIdentifiers omits placeholders, account numbers (AN) and visit numbers (VN), which identify no person.
func (r *resource) listIdentifiers() (identifiers []identifier) {
	_ = json.Unmarshal(r.Identifier, &identifiers) // An invalid identifier has no Value.
	return slices.DeleteFunc(identifiers, func(listed identifier) bool {
		return listed.Value == "" || placeholderPattern.MatchString(listed.Value) || listed.hasType("AN") ||
			listed.hasType("VN")
	})
}

// getIdentifier returns "system|value" for the medical record number, or else the first identifier.
func (r *resource) getIdentifier() string {
	identifiers := r.listIdentifiers()
	if len(identifiers) == 0 {
		return ""
	}
	return identifiers[max(slices.IndexFunc(identifiers, identifier.isRecordNumber), 0)].String()
}
