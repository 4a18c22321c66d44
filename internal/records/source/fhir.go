package source

import (
	"cmp"
	"encoding/json"
	"io"
	"strconv"
	"strings"
)

// The fields to which a FHIR Observation is flattened. FHIRPatient is also a field of a Patient.
const (
	FHIRPatient    = "patient"
	FHIREncounter  = "encounter"
	FHIREffective  = "effective"
	FHIRCode       = "code"
	FHIRValue      = "value"
	FHIRUnit       = "unit"
	FHIRComparator = "comparator"
)

type codeableConcept struct {
	Coding []struct{ Code string }
	Text   string
}

// result is an Observation or one of its components.
type result struct {
	Code          codeableConcept
	ValueQuantity struct {
		Value                  json.Number
		Comparator, Unit, Code string
	}
	ValueCodeableConcept codeableConcept
	ValueString          string
	ValueInteger         json.Number
	ValueBoolean         *bool
}

// resource holds the elements of an Observation or a Patient that are read.
type resource struct {
	result
	ResourceType, ID, Status            string
	Subject, Encounter                  struct{ Reference string }
	EffectiveDateTime, EffectiveInstant string
	EffectivePeriod                     struct{ Start string }
	Component                           []result
	Gender, BirthDate, DeceasedDateTime string
	DeceasedBoolean                     bool
}

func (t *Table) openFHIR(file io.Reader, options Options) error {
	lines, err := newLineReader(file, "")
	if err != nil {
		return err
	}
	lines.terminator = '\n' // The first line is a record here, so it must not select the terminator.
	t.Format = FormatFHIR
	t.Header = Header{FHIRPatient, FHIREncounter, FHIREffective, "date", FHIRCode, FHIRValue, FHIRUnit, FHIRComparator}
	flatten := (*resource).flattenObservation
	if options.IsLookup {
		t.Header, flatten = Header{FHIRPatient, "gender", "birthDate", "deceased"}, (*resource).flattenPatient
	}
	t.ReadBlocks = func(fields []int, submit SubmitFunc) error {
		return lines.submitRecords(lines.readLine, func(records []line) *Block { return decodeResources(records, flatten, fields) }, submit)
	}
	return nil
}

func decodeResources(records []line, flatten func(*resource) [][]string, fields []int) *Block {
	block := newBlock(len(fields), len(records))
	for _, record := range records {
		if !record.isOversized && strings.TrimSpace(record.text) == "" {
			continue
		}
		// encoding/json refuses nesting deeper than 10,000 levels.
		var parsed resource
		if err := json.Unmarshal([]byte(record.text), &parsed); err != nil || parsed.ResourceType == "" {
			block.MalformedLines = append(block.MalformedLines, record.number)
			continue
		}
		for _, values := range flatten(&parsed) {
			block.appendRow(record.number, values, fields)
		}
	}
	return block
}

func (r *resource) hasType(name string) bool {
	return strings.EqualFold(strings.TrimSpace(r.ResourceType), name)
}

func (r *resource) flattenPatient() [][]string {
	if !r.hasType("Patient") {
		return nil
	}
	return [][]string{{r.ID, r.Gender, r.BirthDate, strconv.FormatBool(r.DeceasedBoolean || r.DeceasedDateTime != "")}}
}

// flattenObservation returns a row for each coding of the observation and of its components.
func (r *resource) flattenObservation() (rows [][]string) {
	if !r.hasType("Observation") || r.Status == "entered-in-error" || r.Status == "cancelled" {
		return nil
	}
	effective := cmp.Or(r.EffectiveDateTime, r.EffectiveInstant, r.EffectivePeriod.Start)
	date, _, _ := strings.Cut(effective, "T")
	for _, measured := range append(r.Component, r.result) {
		quantity := measured.ValueQuantity
		for _, coding := range measured.Code.Coding {
			rows = append(rows, []string{
				getReferencedID(r.Subject.Reference), getReferencedID(r.Encounter.Reference), effective, date,
				coding.Code, measured.getValue(), cmp.Or(quantity.Code, quantity.Unit), quantity.Comparator,
			})
		}
	}
	return rows
}

func (r *result) getValue() string {
	switch {
	case r.ValueBoolean != nil:
		return strconv.FormatBool(*r.ValueBoolean)
	case len(r.ValueCodeableConcept.Coding) > 0:
		return r.ValueCodeableConcept.Coding[0].Code
	}
	return cmp.Or(r.ValueQuantity.Value.String(), r.ValueInteger.String(), r.ValueString, r.ValueCodeableConcept.Text)
}

// getReferencedID returns 7 for "Patient/7", "urn:uuid:7" and "https://host/Patient/7/_history/2".
func getReferencedID(reference string) string {
	reference, _, _ = strings.Cut(reference, "/_history/")
	return reference[strings.LastIndexAny(reference, "/:")+1:]
}
