package source

import (
	"cmp"
	"encoding/json"
	"errors"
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

// maxBundleDepth bounds the nesting of Bundles, each level of which is parsed again.
const maxBundleDepth = 4

type fhirCoding struct {
	Code string
	// System accepts any JSON type, so that a wrong one does not invalidate the resource.
	System any
}

type codeableConcept struct {
	Coding []fhirCoding
	Text   string
}

// deletedObservation is the ResourceType given to a Bundle entry that deletes an Observation.
const deletedObservation = "DELETE Observation"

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
	Subject                             reference
	Encounter                           struct{ Reference string }
	Contained, Identifier, Period       json.RawMessage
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
	// entryID is the ID by which the other entries of a Bundle refer to this one.
	entryID string
	// patientID identifies the subject of an Observation, unless that is no patient.
	patientID       string
	hasOtherSubject bool
	// urnSubject is set if the subject is a URN or contained. The Observations of one Bundle entry share it.
	urnSubject *Subject
	// isURNSubject and referencedID are set if a subject in the Bundle names this entry by its URN, or by that ID.
	isURNSubject bool
	referencedID string
	// encounterKey distinguishes contained Encounters that share a local id. It is empty if no element does.
	encounterKey string
	// encounter is nil unless the Observation's Encounter is contained or an entry of its Bundle.
	encounter *Encounter
	// isNested is set once the resource's own Bundle is parsed. The Encounters of an enclosing one do not apply to it.
	isNested bool
}

func newResourceReader(file io.Reader) (*lineReader, error) {
	lines, err := newLineReader(file, "")
	if err == nil {
		lines.terminator = '\n' // The first line is a record here, so it must not select the terminator.
		lines.hasSharedLines = true
	}
	return lines, err
}

// resourceDecoder flattens the resources of one type.
type resourceDecoder struct {
	resourceType string
	flatten      func(*resource) [][]Cell
	revisions    Revisions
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
	decoder := resourceDecoder{"Observation", (*resource).flattenObservation, options.Revisions}
	if options.IsLookup {
		t.Header = Header{FHIRPatient, "gender", "birthDate", "deceased"}
		decoder = resourceDecoder{"Patient", (*resource).flattenPatient, Revisions{}}
	}
	t.ReadBlocks = func(fields []int, submit SubmitFunc) error {
		decode := func(records []line) *Block { return decoder.decodeBlock(records, fields) }
		return lines.submitRecords(lines.readLine, decode, submit)
	}
	return nil
}

func (d resourceDecoder) decodeBlock(records []line, fields []int) *Block {
	block := newBlock(len(fields), len(records))
	for _, record := range records {
		if strings.TrimSpace(record.text) == "" {
			continue
		}
		resources, err := parseResources([]byte(record.text), 0)
		if err != nil {
			block.Malformed = append(block.Malformed, SkippedRecord{record.number, err.Error()})
			continue
		}
		for _, parsed := range resources {
			d.appendResource(block, record.number, parsed, fields)
		}
	}
	return block
}

func (d resourceDecoder) appendResource(block *Block, line int, parsed *resource, fields []int) {
	block.addSubject(parsed.describePatient(), line)
	if !parsed.hasType(d.resourceType) {
		block.Ignored = append(block.Ignored, SkippedRecord{line, parsed.ResourceType})
		return
	}
	if parsed.hasOtherSubject {
		block.Ignored = append(block.Ignored, SkippedRecord{line, parsed.ResourceType + " whose subject is no Patient"})
		return
	}
	if !d.revisions.checkRevision(parsed, block, line, fields) {
		return
	}
	block.addSubject(parsed.urnSubject, line)
	rows := d.flatten(parsed)
	if rows == nil {
		block.Ignored = append(block.Ignored, SkippedRecord{line, parsed.ResourceType + " without a coded test"})
	}
	block.codeSystems = parsed.appendCodeSystems(block.codeSystems)
	for _, cells := range rows {
		block.addEncounter(parsed)
		block.Lines = append(block.Lines, line)
		for index, field := range fields {
			block.Columns[index] = append(block.Columns[index], cells[field])
		}
	}
}

// parseResources returns the resource in content, or the entries of a Bundle.
func parseResources(content []byte, depth int) (resources []*resource, _ error) {
	// encoding/json refuses nesting deeper than 10,000 levels.
	parsed := new(resource)
	err := json.Unmarshal(content, parsed)
	switch {
	case parsed.ResourceType == "":
		return nil, errors.New("not a JSON object with a resourceType, on one line")
	case !parsed.hasType("Observation") && !parsed.hasType("Patient") && !parsed.hasType("Bundle"):
		// Other resources use the same element names with other types.
		return []*resource{parsed}, nil
	case (err != nil && !parsed.hasType("Bundle")) || depth > maxBundleDepth:
		// In a Bundle, err is an element of the wrong type, which leaves the other entries intact.
		return nil, fmt.Errorf("not a valid %s", parsed.ResourceType)
	case !parsed.hasType("Bundle"):
		parsed.resolveSubject()
		parsed.resolveEncounter()
		return []*resource{parsed}, nil
	}
	entriesByURN := map[string]*resource{}
	encounters := encounterEntries{}
	for _, entry := range parsed.Entry {
		if strings.EqualFold(entry.Request.Method, "DELETE") {
			resourceType, id := ParseReference(entry.Request.URL)
			resources = append(resources, &resource{ResourceType: "DELETE " + resourceType, ID: id, Status: "deleted"})
		}
		if entry.Resource == nil {
			continue
		}
		// A Bundle may hold several patients, so an invalid entry does not drop the others.
		entries, err := parseResources(entry.Resource, depth+1)
		if err != nil {
			entries = []*resource{{ResourceType: "invalid Bundle entry"}}
		}
		if len(entries) == 1 && entries[0].entryID == "" &&
			(entries[0].ID == "" || strings.HasPrefix(entry.FullURL, "urn:")) {
			entries[0].entryID = getReferencedID(entry.FullURL)
		}
		if err == nil && len(entries) == 1 && strings.HasPrefix(entry.FullURL, "urn:") {
			entriesByURN[entry.FullURL] = entries[0]
			encounters.addEntry(entry.FullURL, entries[0])
		}
		resources = append(resources, entries...)
	}
	encounters.resolveReferences(resources) // It compares the subject references, which resolveEntries clears.
	resolveEntries(resources, entriesByURN)
	return resources, nil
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

// flattenPatient returns a row for each ID by which an Observation may refer to the patient.
func (r *resource) flattenPatient() (rows [][]Cell) {
	isDeceased := strconv.FormatBool(r.DeceasedBoolean || r.DeceasedDateTime != "")
	for _, id := range slices.Compact([]string{r.getEntryIdentity(), cmp.Or(r.entryID, r.getEntryIdentity())}) {
		rows = append(rows, newTextCells(id, r.Gender, r.BirthDate, isDeceased))
	}
	return rows
}

// flattenObservation returns a row for each coding of the observation and of its components.
func (r *resource) flattenObservation() (rows [][]Cell) {
	effective := cmp.Or(r.EffectiveDateTime, r.EffectiveInstant, r.EffectivePeriod.Start)
	date, _, _ := strings.Cut(effective, "T")
	encounter := getReferencedID(r.Encounter.Reference)
	for _, measured := range append(r.Component, r.result) {
		quantity := measured.getQuantity()
		value := Cell{Text: measured.getValue(), HasAlternatives: len(measured.ValueCodeableConcept.Coding) > 1}
		if number, err := quantity.Value.Float64(); err == nil {
			value = newFloatCell(number)
		}
		for _, coding := range measured.Code.Coding {
			rows = append(
				rows,
				slices.Concat(newTextCells(r.patientID, encounter, effective, date, coding.Code), []Cell{value},
					newTextCells(cmp.Or(quantity.Code, quantity.Unit), quantity.Comparator, r.Status)),
			)
		}
	}
	return rows
}

// appendCodeSystems appends the system of each row of flattenObservation.
func (r *resource) appendCodeSystems(systems []string) []string {
	for _, measured := range append(r.Component, r.result) {
		// The codings of one result name one test, so a repeated code keeps its first system.
		systemsByCode := map[string]string{}
		for _, coding := range measured.Code.Coding {
			system, _ := coding.System.(string)
			systemsByCode[coding.Code] = cmp.Or(systemsByCode[coding.Code], strings.TrimSpace(system))
			systems = append(systems, systemsByCode[coding.Code])
		}
	}
	return systems
}

// GetCodeSystem returns the system of row's coding if name is the code field of a FHIR file, or else "".
func (b *Block) GetCodeSystem(name string, row int) string {
	if row >= len(b.codeSystems) || !strings.EqualFold(name, FHIRCode) {
		return ""
	}
	return b.codeSystems[row]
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
