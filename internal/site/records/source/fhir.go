package source

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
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
	// FHIRStatus is not "status", which would hide a joined file's field of that name.
	FHIRStatus = "observation_status"
)

const (
	// maxBundleDepth bounds the nesting of Bundles, each level of which is parsed again.
	maxBundleDepth = 4
	// maxComparedCodings keeps the comparison of a result's codings linear.
	maxComparedCodings = 16
	// deletedObservation is the ResourceType given to a Bundle entry that deletes an Observation.
	deletedObservation = "DELETE Observation"
	invalidResource    = "invalid resource"
)

type fhirCoding struct {
	Code string
	// System accepts any JSON type, so that a wrong one does not invalidate the resource.
	System any
}

type codeableConcept struct {
	Coding []fhirCoding
	Text   string
}

type fhirQuantity struct {
	Value                  json.Number
	Comparator, Unit, Code string
}

// result is an Observation or one of its components.
type result struct {
	Code                                                           codeableConcept
	ValueQuantity                                                  fhirQuantity
	ValueCodeableConcept                                           codeableConcept
	ValueString                                                    string
	ValueInteger                                                   json.Number
	ValueBoolean                                                   *bool
	ValueRange                                                     struct{ Low, High fhirQuantity }
	ValueRatio                                                     *struct{ Numerator, Denominator fhirQuantity }
	ValueDateTime, ValueTime                                       string
	ValueSampledData, ValuePeriod, ValueAttachment, ValueReference *struct{}
}

// resource holds the elements of an Observation, a Patient or a Bundle that are read.
type resource struct {
	result
	ResourceType, ID, Status            string
	Subject, Encounter                  reference
	Contained, Identifier               json.RawMessage
	EffectiveDateTime, EffectiveInstant string
	EffectivePeriod                     struct{ Start string }
	Component                           []result
	Gender, BirthDate, DeceasedDateTime string
	DeceasedBoolean                     bool
	Issued                              string
	Meta                                struct {
		VersionID   any
		LastUpdated string
	}
	Entry []struct {
		FullURL  string
		Resource json.RawMessage
		Request  struct{ Method, URL string }
	}
	// urn is the ID in the fullUrl of a Bundle entry, if that is a URN.
	urn string
	// subject and encounter are the resources that an Observation contains or refers to in its Bundle, if any.
	subject, encounter *resource
}

func newResourceReader(file io.Reader) (*lineReader, error) {
	lines, err := newLineReader(file, "")
	if err == nil {
		lines.terminator = '\n' // The first line is a record here, so it must not select the terminator.
		lines.hasSharedLines = true
	}
	return lines, err
}

func (t *Table) openFHIR(file io.Reader, options Options) error {
	lines, err := newResourceReader(file)
	if err != nil {
		return err
	}
	t.Format = FormatFHIR
	t.Header = Header{
		FHIRPatient, FHIREncounter, FHIREffective, "date", FHIRCode, FHIRValue, FHIRUnit, FHIRComparator, FHIRStatus,
	}
	if options.IsJoined {
		t.Header = Header{FHIRPatient, "gender", "birthDate", "deceased"}
	}
	t.ReadBlocks = func(fields []int, submit SubmitFunc) error {
		decode := func(records []line) *Block { return decodeResources(records, fields, options) }
		return lines.submitRecords(lines.readLine, decode, submit)
	}
	return nil
}

func decodeResources(records []line, fields []int, options Options) *Block {
	block := newBlock(len(fields), len(records))
	for _, record := range records {
		if strings.TrimSpace(record.text) == "" {
			continue
		}
		for _, parsed := range parseResources([]byte(record.text), 0) {
			if parsed.ResourceType == invalidResource {
				block.Malformed = append(block.Malformed, SkippedRecord{record.number, parsed.Status})
				continue
			}
			for _, cells := range block.flattenResource(parsed, record.number, options) {
				block.Lines = append(block.Lines, record.number)
				for index, field := range fields {
					block.Columns[index] = append(block.Columns[index], cells[field])
				}
			}
		}
	}
	return block
}

// flattenResource returns the rows of parsed, and adds everything else that it holds to b.
func (b *Block) flattenResource(parsed *resource, line int, options Options) (rows [][]Cell) {
	keys := options.FHIRKeys
	b.RecordNumbers = keys.appendRecordNumbers(b.RecordNumbers, cmp.Or(parsed.subject, parsed))
	cause := parsed.ResourceType
	switch {
	case options.IsJoined && parsed.hasType("Patient"):
		isDeceased := strconv.FormatBool(parsed.DeceasedBoolean || parsed.DeceasedDateTime != "")
		return [][]Cell{newTextCells(keys.getPatientID(parsed), parsed.Gender, parsed.BirthDate, isDeceased)}
	case options.IsJoined || !parsed.hasType("Observation"):
	case parsed.hasOtherSubject():
		cause += " whose subject is no Patient"
	default:
		doubt, isSuperseded := options.Revisions.checkObservation(parsed)
		if isSuperseded {
			return nil
		}
		if rows, b.CodeSystems = parsed.flattenObservation(keys, doubt, b.CodeSystems); rows != nil {
			return rows
		}
		cause += " without a coded test"
	}
	b.Ignored = append(b.Ignored, SkippedRecord{line, cause})
	return nil
}

// parseResources returns the resource in content, or the entries of a Bundle. An invalid one has the type
// invalidResource, and the cause as its Status.
func parseResources(content []byte, depth int) (resources []*resource) {
	// encoding/json refuses nesting deeper than 10,000 levels.
	parsed := new(resource)
	err := json.Unmarshal(content, parsed)
	switch {
	case parsed.ResourceType == "":
		return []*resource{
			{ResourceType: invalidResource, Status: "not a JSON object with a resourceType, on one line"},
		}
	case !parsed.hasType("Observation") && !parsed.hasType("Patient") && !parsed.hasType("Bundle"):
		// Other resources use the same element names with other types.
		return []*resource{parsed}
	case (err != nil && !parsed.hasType("Bundle")) || depth > maxBundleDepth:
		// In a Bundle, err is an element of the wrong type, which leaves the other entries intact.
		return []*resource{{ResourceType: invalidResource, Status: "not a valid " + parsed.ResourceType}}
	case !parsed.hasType("Bundle"):
		parsed.resolveContained()
		return []*resource{parsed}
	}
	entries := bundleEntries{}
	for _, entry := range parsed.Entry {
		if strings.EqualFold(entry.Request.Method, "DELETE") {
			resourceType, id := ParseReference(entry.Request.URL)
			resources = append(resources, &resource{ResourceType: "DELETE " + resourceType, ID: id})
		}
		if entry.Resource == nil {
			continue
		}
		// A Bundle may hold several patients, so an invalid entry does not drop the others.
		added := parseResources(entry.Resource, depth+1)
		if len(added) == 1 {
			entries.addEntry(entry.FullURL, added[0])
		}
		resources = append(resources, added...)
	}
	entries.resolveReferences(resources)
	return resources
}

func (r *resource) hasType(name string) bool {
	return strings.EqualFold(strings.TrimSpace(r.ResourceType), name)
}

func newTextCells(texts ...string) []Cell {
	cells := make([]Cell, len(texts))
	for index, text := range texts {
		cells[index].Text = text
	}
	return cells
}

func (r *resource) getEffective() string {
	return cmp.Or(r.EffectiveDateTime, r.EffectiveInstant, r.EffectivePeriod.Start)
}

// flattenObservation returns a row for each coding of the observation and of its components, and appends the system
// of each to systems. Every value gets doubt.
func (r *resource) flattenObservation(keys FHIRKeys, doubt Doubt, systems []string) (rows [][]Cell, _ []string) {
	date, _, _ := strings.Cut(r.getEffective(), "T")
	patient, encounter := Cell{Text: keys.getSubjectID(r)}, keys.getVisit(r, date)
	for _, measured := range append(r.Component, r.result) {
		quantity := measured.getQuantity()
		value := Cell{Text: measured.getValue(), HasAlternatives: len(measured.ValueCodeableConcept.Coding) > 1}
		if number, err := quantity.Value.Float64(); err == nil {
			value = newFloatCell(number)
		}
		if doubt != 0 {
			value = Cell{Text: "Observation/" + r.ID, Doubt: doubt}
		}
		// The codings of one result name one test, so a repeated code counts once.
		for index, coding := range measured.Code.Coding {
			isRepeated := func(other fhirCoding) bool { return other.Code == coding.Code }
			if slices.ContainsFunc(measured.Code.Coding[:min(index, maxComparedCodings)], isRepeated) {
				continue
			}
			system, _ := coding.System.(string)
			systems = append(systems, strings.TrimSpace(system))
			rows = append(rows, []Cell{
				patient, encounter, {Text: r.getEffective()}, {Text: date}, {Text: coding.Code}, value,
				{Text: cmp.Or(quantity.Code, quantity.Unit)}, {Text: quantity.Comparator}, {Text: r.Status},
			})
		}
	}
	return rows, systems
}

// getQuantity reads a range that has one bound as a detection limit.
func (r *result) getQuantity() fhirQuantity {
	low, high := r.ValueRange.Low, r.ValueRange.High
	switch {
	case low.Value != "" && high.Value == "":
		low.Comparator = ">="
		return low
	case low.Value == "" && high.Value != "":
		high.Comparator = "<="
		return high
	}
	return r.ValueQuantity
}

// getValue returns text for every type of value, so that one that cannot be read is reported.
func (r *result) getValue() string {
	switch {
	case r.ValueBoolean != nil:
		return strconv.FormatBool(*r.ValueBoolean)
	case len(r.ValueCodeableConcept.Coding) > 0:
		var codes []string
		for _, coding := range r.ValueCodeableConcept.Coding {
			codes = append(codes, coding.Code)
		}
		return strings.Join(codes, AlternativeSeparator)
	case r.ValueRange.Low.Value != "" && r.ValueRange.High.Value != "":
		return fmt.Sprintf("%s-%s", r.ValueRange.Low.Value, r.ValueRange.High.Value)
	case r.ValueRatio != nil:
		return fmt.Sprintf("%s:%s", r.ValueRatio.Numerator.Value, r.ValueRatio.Denominator.Value)
	case cmp.Or(r.ValueSampledData, r.ValuePeriod, r.ValueAttachment, r.ValueReference) != nil:
		return "a SampledData, Period, Attachment or Reference"
	}
	return cmp.Or(r.ValueQuantity.Value.String(), r.ValueInteger.String(), r.ValueString, r.ValueCodeableConcept.Text,
		r.ValueDateTime, r.ValueTime)
}
