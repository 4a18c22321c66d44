package records

import (
	"fmt"
	"strings"
	"testing"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/slowtest"
	"github.com/stretchr/testify/require"
)

// formatResult returns the line of an Observation of the test C, with further JSON members.
func formatResult(patient, id, status, members string) string {
	return fmt.Sprintf(`{"resourceType":"Observation","id":%q,"status":%q,"subject":{"reference":%q},`+
		`"encounter":{"reference":"Encounter/e"},"code":{"coding":[{"code":"C"}]},%s}`+"\n", id, status, patient, members)
}

func newResultFixture(content string) fixture {
	return fixture{
		schema: newValueSchema("mg/L"), name: "input.ndjson", content: content,
		mapping: `columns: {crp: {codes: C}, y: {source: code, values: {C: "0"}}}`,
	}
}

const deletionLine = `{"resourceType":"Bundle","entry":[{"request":{"method":"DELETE","url":"Observation/a"}}]}` + "\n"

func formatObservation(patient, id, status, version string, hour int, value float64) string {
	return fmt.Sprintf(
		`{"resourceType":"Observation","id":%q,"status":%q,"meta":{%s},"subject":{"reference":"urn:uuid:%s"},`+
			`"encounter":{"reference":"Encounter/1"},"effectiveDateTime":"2021-01-01T%02d:00:00Z","code":{"coding":[{"code":"c"}]},`+
			`"valueQuantity":{"value":%g}}`,
		id,
		status,
		version,
		patient,
		hour,
		value,
	)
}

const observationMapping = "columns: {crp: {codes: c}, heart_rate: {absent: true}, sex: {absent: true}, sepsis: {source: observation_status, values: {final: 0, corrected: 1, preliminary: 0}}}"

const observations = `
{"resourceType":"Observation","status":"entered-in-error","subject":{"reference":"Patient/a"},"encounter":{"reference":"Encounter/1"},"effectiveDateTime":"2020-05-01","code":{"coding":[{"code":"1988-5"}]},"valueQuantity":{"value":9}}
{"resourceType":"Observation","subject":{"reference":"Patient/a"},"encounter":{"reference":"Encounter/1"},"effectiveDateTime":"2020-05-30T20:42:24+12:00","code":{"coding":[{"code":"1988-5"}]},"valueQuantity":{"value":0.5,"comparator":"<","code":"mg/dL"}}
{"resourceType":"Observation","subject":{"reference":"urn:uuid:a"},"encounter":{"reference":"Encounter/2"},"effectivePeriod":{"start":"2020-05-31"},"component":[{"code":{"coding":[{"code":"1988-5"}]},"valueString":"3"}]}
`

func newFHIRFixture(firstLine string) fixture {
	return fixture{
		name:    "Observation.ndjson",
		content: firstLine + observations,
		otherFiles: map[string]string{
			"Patient.ndjson": `{"resourceType":"Patient","id":"a","gender":"female","birthDate":"1970-05-31"}`,
		},
		mapping: `
joins: [{file: Patient.ndjson, key: patient}]
columns:
  heart_rate: {source: effective, years_since: birthDate}
  crp: {codes: [1988-5]}
  sex: {source: gender}
  sepsis: {source: deceased}`,
	}
}

var fhirRows = []string{"a 49 4.9 F 0", "a 50 3 F 0"}

func TestFHIRObservations(t *testing.T) {
	newFHIRFixture(strings.Repeat("[", 100_000)).requireResult(t, fhirRows, "censored crp 1", "malformed_record 1")
}

func FuzzOneResourceChangesNoOther(f *testing.F) {
	f.Add(strings.ReplaceAll(strings.Split(observations, "\n")[2], "Patient/a", "Patient/9"))
	f.Add("{\r")
	f.Add("PAR1")
	f.Fuzz(func(t *testing.T, line string) {
		data, _, err := newFHIRFixture(" " + line).readInput(t)
		require.NoError(t, err)
		if !strings.Contains(line, "Encounter/") {
			require.Subset(t, formatRows(data), fhirRows)
		}
	})
}

func TestLargeAttachmentFailsNoRead(t *testing.T) {
	slowtest.SkipIfShort(t)
	attachment := `{"resourceType":"DocumentReference","data":"` + strings.Repeat("A", 257<<20) + `"}`
	newFHIRFixture(attachment).requireResult(t, fhirRows, "censored crp 1", "ignored_resource 1")
}

func TestEveryTypeOfFHIRValueIsReadOrReported(t *testing.T) {
	var content string
	for index, value := range []string{
		`"valueRange":{"low":{"value":20,"code":"mg/dL"}}`, `"valueRange":{"high":{"value":5}}`,
		`"valueRange":{"low":{"value":3},"high":{"value":5}}`, `"valueSampledData":{"data":"1 2"}`,
		`"valueRatio":{"numerator":{"value":1},"denominator":{"value":64}}`,
	} {
		content += formatResult(fmt.Sprint(index), "", "final", value)
	}
	newResultFixture(content).requireResult(t, []string{"0 201 0", "1 4 0", "2 _ 0", "3 _ 0", "4 _ 0"},
		"censored crp 2", "unreadable_number crp 2", "unexpected_unit crp 1")
}

func TestEveryCodingOfFHIRValueIsTried(t *testing.T) {
	input := newResultFixture(
		formatResult("1", "", "final", `"valueCodeableConcept":{"coding":[{"code":"POS"},{"code":"10828004"}]}`) +
			formatResult("2", "", "final", `"valueCodeableConcept":{"coding":[{"code":"A"},{"code":"B"}]}`),
	)
	input.schema = schema.MustParse(
		`{name: codes, kind: table, patient_id: id, max_rows_per_patient: 1, label: y, columns: [
  {name: crp, type: category, values: ["10828004", "260385009"]}, {name: y, type: category, values: ["0", "1"]}]}`,
	)
	input.requireResult(t, []string{"1 10828004 0", "2 _ 0"}, "unknown_category crp 1")
}

func TestLatestRevisionOfAnObservationCounts(t *testing.T) {
	first := `"versionId":"9"`
	second := `"versionId":"10"`
	writeFiles(t, map[string]string{
		"mapping.yaml": observationMapping,
		"1.ndjson": strings.Join([]string{
			formatObservation("moved", "a", "final", first, 1, 1),
			formatObservation("retracted", "b", "final", `"versionId":"1"`, 1, 1),
			formatObservation("retracted", "c", "final", "", 5, 3),
			formatObservation("updated", "d", "final", `"lastUpdated":"2021-02-01T12:00:00+09:00"`, 1, 1),
			formatObservation("unversioned", "e", "preliminary", "", 1, 1),
			formatObservation("namesake", "a", "final", "", 1, 6),
		}, "\n"),
		"2.ndjson": strings.Join([]string{
			formatObservation("moved", "a", "corrected", second, 2, 2),
			formatObservation("retracted", "b", "entered-in-error", second, 1, 1),
			formatObservation("updated", "d", "final", `"lastUpdated":"2021-02-01T08:00:00Z"`, 1, 4),
			formatObservation("unversioned", "f", "final", "", 1, 5),
		}, "\n"),
	})
	mapping, err := LoadMapping("mapping.yaml")
	require.NoError(t, err)
	for _, paths := range [][]string{{"1.ndjson", "2.ndjson"}, {"2.ndjson", "1.ndjson"}} {
		data, _, err := ReadFiles(labSchema, paths, Options{Mapping: mapping})
		require.NoError(t, err)
		require.ElementsMatch(
			t,
			[]string{
				"moved _ 2 _ 1",
				"retracted _ 3 _ 0",
				"updated _ 4 _ 0",
				"unversioned _ 5 _ 0",
				"namesake _ 6 _ 0",
			},
			formatRows(data),
		)
	}
}

func TestBundlesAreOpenedAndOtherResourcesCounted(t *testing.T) {
	bundle := `{"resourceType":"Bundle","entry":[{"fullUrl":"urn:uuid:p","resource":{"resourceType":"Patient","gender":"male"}},` +
		`{"resource":{"resourceType":"Claim","encounter":[]}},{"resource":` + formatObservation(
		"p",
		"a",
		"final",
		"",
		1,
		2,
	) + `}]}`
	report := fixture{
		name:    "input.ndjson",
		content: bundle,
		mapping: "patient_key: urn\njoins: [{file: input.ndjson, key: patient}]\n" + strings.Replace(
			observationMapping,
			"sex: {absent: true}",
			"sex: {source: gender}",
			1,
		),
	}.requireResult(t, []string{"p _ 2 M 0"}, "ignored_resource 2")
	require.Equal(t, []string{"Patient", "Claim"}, report.Issues[0].Examples)
}

func TestEntryOfABundleChangesNoOther(t *testing.T) {
	formatEntry := func(patient string) string {
		return `{"resource":` + formatObservation(patient, "a", "final", "", 1, 2) + `}`
	}
	for name, entries := range map[string]string{
		"over 1 MiB":  strings.Repeat(formatEntry("other")+",", 5000),
		"invalid URL": `{"fullUrl":7},`,
	} {
		data, _, err := fixture{
			name: "input.ndjson", mapping: observationMapping,
			content: `{"resourceType":"Bundle","entry":[` + entries + formatEntry("p") + `]}`,
		}.readInput(t)
		require.NoError(t, err, name)
		require.Contains(t, formatRows(data), "p _ 2 _ 0", name)
	}
}

// These revisions compare in a cycle, so the result depends on the order in which they are indexed.
func TestOtherPatientsDoNotSelectARevision(t *testing.T) {
	revisions := []string{
		formatObservation("p", "a", "final", `"versionId":"2","lastUpdated":"2021-02-03T00:00:00Z"`, 1, 1),
		formatObservation("p", "a", "final", `"versionId":"3","lastUpdated":"2021-02-01T00:00:00Z"`, 2, 2),
		formatObservation("p", "a", "final", `"lastUpdated":"2021-02-02T00:00:00Z"`, 3, 3),
	}
	readLastRow := func(otherCount int) string {
		other := strings.Repeat(formatObservation("other", "b", "final", "", 1, 9)+"\n", otherCount)
		data, _, err := fixture{
			name: "input.ndjson", content: other + strings.Join(revisions, "\n"), mapping: observationMapping,
		}.readInput(t)
		require.NoError(t, err)
		rows := formatRows(data)
		return rows[len(rows)-1]
	}
	// A block has 2,048 lines, so these counts put a boundary between the revisions.
	for _, otherCount := range []int{2046, 2047} {
		require.Equal(t, readLastRow(0), readLastRow(otherCount))
	}
}

// formatBundle returns the line of a Bundle of resources, each of which may start with its URN and a space.
func formatBundle(resources ...string) string {
	var entries []string
	for _, resource := range resources {
		urn, content, _ := strings.Cut(resource, "{")
		entries = append(
			entries,
			fmt.Sprintf(`{"fullUrl":%q,"resource":{%s}`, strings.TrimSpace(urn), strings.TrimSpace(content)),
		)
	}
	return `{"resourceType":"Bundle","entry":[` + strings.Join(entries, ",") + "]}\n"
}

// formatPatientBundle returns a Bundle of a Patient with the given JSON members, and of one of its results.
func formatPatientBundle(uuid, members string) string {
	return formatBundle("urn:uuid:"+uuid+` {"resourceType":"Patient",`+members+"}",
		formatResult("urn:uuid:"+uuid, "", "final", `"valueInteger":5`))
}

func formatRecordNumber(system, value string) string {
	return fmt.Sprintf(
		`"identifier":[{"system":"visit","value":"5"},{"type":{"coding":[{"code":"MR"}]},"system":%q,"value":%q}]`,
		system,
		value,
	)
}

func TestSubjectIsResolvedOnlyByTheDeclaredKey(t *testing.T) {
	const unattributed, oneEntry, twoEntries = "no_patient_id patient ", " | ignored_resource 1", " | ignored_resource 2"
	const value = `"valueInteger":5`
	number := formatRecordNumber("mrn", "9")
	newIDs := formatPatientBundle("u1", `"id":"1",`+number) + formatPatientBundle("u2", `"id":"2",`+number)
	contained := formatResult("#s", "", "final", value+`,"contained":[{"resourceType":"Patient","id":"s",`+number+"}]")
	outside := formatResult("urn:uuid:u1", "", "final", value)
	formatPair := func(members string) string {
		return formatPatientBundle("u1", `"id":"u1",`+members) + formatPatientBundle("u2", `"id":"u2",`+members)
	}
	newResultFixture("").runTable(t, map[string]tableCase{
		"URN that is the id": {formatPatientBundle("u1", `"id":"u1"`) + outside, "", "u1 5 0" + oneEntry},
		"URN of another id": {
			formatPatientBundle("u1", `"id":"17"`),
			"",
			"ignored_resource 1, " + unattributed + "1",
		},
		"URN without an id": {formatPatientBundle("u1", number), "", "ignored_resource 1, " + unattributed + "1"},
		"id": {
			formatPatientBundle("u1", `"id":"17"`) + formatPatientBundle("u2", `"id":"017"`),
			"patient_key: id",
			"17 5 0" + twoEntries,
		},
		"URN outside": {
			formatPatientBundle("u1", `"id":"1"`) + outside,
			"patient_key: id",
			"1 5 0" + oneEntry + ", " + unattributed + "1",
		},
		"template's id": {
			formatPatientBundle("u1", `"id":"1"`) + formatPatientBundle("u2", `"id":"1"`),
			"patient_key: urn",
			"u1 5 0, u2 5 0" + twoEntries,
		},
		"new ids":         {newIDs, "patient_key: id", "conflicting_identity 2, ignored_resource 2"},
		"new ids, system": {newIDs, "patient_key: mrn", "9 5 0" + twoEntries},
		"other system":    {newIDs, "patient_key: ssn", "ignored_resource 2, " + unattributed + "2"},
		"placeholder": {
			formatPatientBundle("u1", formatRecordNumber("mrn", "999-99-9999")),
			"patient_key: mrn",
			"ignored_resource 1, " + unattributed + "1",
		},
		"two values": {
			formatPatientBundle("u1", formatRecordNumber("visit", "9")),
			"patient_key: visit",
			"ignored_resource 1, " + unattributed + "1",
		},
		"shared placeholder":   {formatPair(formatRecordNumber("mrn", "REDACTED")), "", "u1 5 0, u2 5 0" + twoEntries},
		"number of a facility": {formatPair(formatRecordNumber("", "9")), "", "u1 5 0, u2 5 0" + twoEntries},
		"number of a family": {
			formatPair(`"identifier":[{"system":"insurer","value":"7"}]`),
			"",
			"u1 5 0, u2 5 0" + twoEntries,
		},
		"contained":         {contained, "patient_key: id", unattributed + "1"},
		"contained, system": {contained, "patient_key: mrn", "9 5 0"},
		"conditional":       {formatResult("Patient?identifier=mrn|9", "", "final", value), "", "mrn|9 5 0"},
		"conditional, system": {
			formatResult("Patient?identifier=mrn|9", "", "final", value),
			"patient_key: mrn",
			"9 5 0",
		},
		"literal, system": {formatResult("Patient/1", "", "final", value), "patient_key: mrn", unattributed + "1"},
		"literal entry": {
			formatBundle(
				`{"resourceType":"Patient","id":"1",`+number+"}",
				formatResult("Patient/1", "", "final", value),
			),
			"patient_key: mrn",
			"9 5 0" + oneEntry,
		},
		"logical": {
			formatResult("", "", "final", value+`,"subject":{"identifier":{"system":"mrn","value":"9"}}`),
			"patient_key: mrn",
			"9 5 0",
		},
		"URN of two entries": {
			formatBundle(
				`urn:uuid:u1 {"resourceType":"Patient","id":"1"}`,
				`urn:uuid:u1 {"resourceType":"Patient","id":"2"}`,
				outside,
			),
			"patient_key: id",
			"ignored_resource 2, " + unattributed + "1",
		},
		"other subjects": {
			formatBundle(
				`urn:uuid:u1 {"resourceType":"Device","id":"17"}`,
				outside,
			) + formatResult(
				"https://a/Group/1/_history/2",
				"",
				"final",
				value,
			) +
				formatResult(
					"",
					"",
					"final",
					value+`,"subject":{"reference":"urn:uuid:u","type":"Location"}`,
				),
			"",
			"ignored_resource 4",
		},
		"invalid entry": {
			formatBundle(`{"resourceType":"Observation","subject":7}`, outside),
			"",
			"u1 5 0 | malformed_record 1",
		},
	})
}

func TestJoinsUseTheDeclaredKey(t *testing.T) {
	const patient = `{"resourceType":"Patient","id":"%d","gender":"male",%s}` + "\n"
	input := newResultFixture("")
	input.mapping = `columns: {crp: {codes: C}, y: {source: gender, values: {male: "1"}}}`
	input.otherFiles = map[string]string{
		"Patient.ndjson": fmt.Sprintf(
			patient+patient+patient,
			1,
			formatRecordNumber("mrn", "7"),
			2,
			formatRecordNumber("mrn", "7"),
			3,
			formatRecordNumber("mrn", "8"),
		),
		"urns.csv":    "patient,gender\nurn:uuid:u1,male\n",
		"numbers.csv": "patient,gender\nmrn|7,male\n8,male\n",
	}
	bundles := formatPatientBundle(
		"u1",
		`"id":"1",`+formatRecordNumber("mrn", "7"),
	) + formatPatientBundle(
		"u2",
		formatRecordNumber("mrn", "8"),
	)
	input.runTable(t, map[string]tableCase{
		"bulk export": {
			formatResult(
				"Patient/1",
				"",
				"final",
				`"valueInteger":5`,
			) + formatResult(
				"Patient/3",
				"",
				"final",
				`"valueInteger":5`,
			),
			"joins: [{file: Patient.ndjson, key: patient}]",
			"3 5 1 | conflicting_identity 1",
		},
		"URN": {
			formatPatientBundle("u1", `"id":"1"`),
			"patient_key: urn\njoins: [{file: urns.csv, key: patient}]",
			"u1 5 1 | ignored_resource 1",
		},
		"system": {
			bundles,
			"patient_key: mrn\njoins: [{file: numbers.csv, key: patient}]",
			"7 5 1, 8 5 1 | ignored_resource 2",
		},
	})
}

// formatVisitResult returns an Observation of March 2024, whose value is its day of the month.
func formatVisitResult(encounter string, day int, members string) string {
	members = fmt.Sprintf(`"valueInteger":%d,"effectiveDateTime":"2024-03-%02dT10:00:00Z"%s`, day, day, members)
	return strings.Replace(formatResult("p", "", "final", members), "Encounter/e", encounter, 1)
}

func TestVisitIsResolvedOnlyByTheDeclaredKey(t *testing.T) {
	formatEntry := func(uuid, members string, day int) string {
		return formatBundle(
			formatVisitResult("urn:uuid:"+uuid, day, ""),
			"urn:uuid:"+uuid+` {"resourceType":"Encounter"`+members+"}",
		)
	}
	formatContained := func(id, number string, day int) string {
		return formatVisitResult("#"+id, day, fmt.Sprintf(`,"contained":[{"resourceType":"Encounter","id":%q,`+
			`"identifier":[{"value":"mrn7"},{"system":"vn","value":%q}]}]`, id, number))
	}
	const number, entries = `,"identifier":[{"system":"vn","value":"v1"}]`, " | ignored_resource 2"
	newURNs := formatEntry("a", `,"id":"e"`+number, 1) + formatEntry("b", `,"id":"e"`+number, 2)
	templateIDs := formatContained("1", "v1", 1) + formatContained("1", "v1", 2) + formatContained("1", "v2", 9)
	newResultFixture("").runTable(t, map[string]tableCase{
		"URN that is the id": {
			formatEntry(
				"a",
				`,"id":"a"`,
				1,
			) + formatVisitResult(
				"urn:uuid:a",
				2,
				"",
			) + formatEntry(
				"b",
				`,"id":"b"`,
				9,
			),
			"",
			"p 1 0, p 9 0" + entries,
		},
		"new URNs": {
			newURNs,
			"",
			"empty_column crp 1, empty_column y 1, ignored_resource 2, unknown_visit encounter 2",
		},
		"new URNs, id":     {newURNs, "visit_key: id", "p 1 0" + entries},
		"new URNs, system": {newURNs, "visit_key: vn", "p 1 0" + entries},
		"stable URNs":      {newURNs, "visit_key: urn", "p 1 0, p 2 0" + entries},
		"day": {
			newURNs + formatVisitResult("Encounter/7", 2, ""),
			"visit_key: day",
			"p 1 0, p 2 0" + entries,
		},
		"contained": {
			templateIDs + formatVisitResult("Encounter/7", 5, ""),
			"",
			"p 5 0 | unknown_visit encounter 3",
		},
		"contained, system": {templateIDs, "visit_key: vn", "p 1 0, p 9 0"},
		"contained, id": {
			formatContained("e1", "v", 2) + formatContained("e1", "v", 3) + formatContained("e2", "v", 3),
			"visit_key: id",
			"p 2 0, p 3 0",
		},
		"one row per person": {newURNs, "group_by: patient", "p 1 0" + entries},
		"no encounter": {
			formatVisitResult("", 1, "") + formatVisitResult("", 1, "") + formatVisitResult("", 9, ""),
			"",
			"p 1 0, p 9 0 | blank_group_key encounter 3",
		},
		"two patients": {
			formatEntry(
				"a",
				number,
				1,
			) + strings.ReplaceAll(
				formatEntry("a", number, 2),
				`"p"`,
				`"q"`,
			),
			"visit_key: vn",
			"p 1 0, q 2 0" + entries,
		},
	})
}

func TestOnlyTheLatestCopyOfAnObservationCounts(t *testing.T) {
	formatCopy := func(patient, status, encounter, effective string, value int, version string) string {
		members := fmt.Sprintf(
			`"effectiveDateTime":"2024-%s","valueInteger":%d,"meta":{"versionId":%q}`,
			effective,
			value,
			version,
		)
		return strings.Replace(formatResult(patient, "a", status, members), "Encounter/e", encounter, 1)
	}
	const time = "03-01T23:30:00-05:00"
	first, unversioned := formatCopy("1", "final", "e1", time, 9, "1"), formatCopy("1", "final", "e1", time, 9, "")
	addedCoding := strings.Replace(
		formatCopy("1", "corrected", "e1", time, 5, ""),
		`{"code":"C"}`,
		`{"code":"C"},{"code":"C"}`,
		1,
	)
	newResultFixture("").runTable(t, map[string]tableCase{
		"version":      {first + formatCopy("Patient/01", "final", "e2", "04-01", 5, "2"), "", "1 5 0"},
		"status":       {unversioned + formatCopy("1", "corrected", "e1", "04-01", 5, ""), "", "1 5 0"},
		"added coding": {addedCoding + unversioned, "", "1 5 0"},
		"equal copies": {unversioned + unversioned, "", "1 9 0"},
		"no order": {
			unversioned + formatCopy("1", "final", "e1", time, 5, ""),
			"",
			"1 _ 0 | unordered_revision crp 2",
		},
		"later result": {unversioned + formatCopy("1", "final", "e1", "03-05", 5, ""), "", "1 9 0"},
		"template's id": {
			unversioned + formatCopy(
				"1",
				"corrected",
				"e2",
				"04-01",
				5,
				"",
			) + formatCopy(
				"2",
				"final",
				"e1",
				time,
				7,
				"",
			),
			"",
			"1 9 0, 1 5 0, 2 7 0",
		},
		"template's days": {
			formatCopy("1", "final", "", time, 9, "1") + formatCopy("1", "corrected", "", "04-01", 5, "1"),
			"",
			"1 9 0, 1 5 0 | blank_group_key encounter 2",
		},
		"two time zones": {
			formatCopy("1", "final", "", time, 5, "") + formatCopy("1", "final", "", "03-02T04:30:00Z", 5, ""),
			"",
			"1 5 0 | blank_group_key encounter 1",
		},
		"deleted": {first + deletionLine, "", "1 _ 0 | ignored_resource 1, obsolete_result crp 1"},
		"moved": {
			first + formatCopy("2", "amended", "e1", time, 9, "2"),
			"",
			"1 _ 0, 2 9 0 | obsolete_result crp 1",
		},
		"no subject": {
			first + formatCopy("", "entered-in-error", "e1", time, 9, "2"),
			"",
			"1 _ 0 | obsolete_result crp 1",
		},
	})
}

func TestCodeOfAnotherSystemIsOmittedOrCounted(t *testing.T) {
	formatLine := func(patient, system, code string, value int) string {
		return fmt.Sprintf(
			`{"resourceType":"Observation","status":"final","subject":{"reference":"Patient/%s"},"valueInteger":%d,`+
				`"encounter":{"reference":"Encounter/e"},"code":{"coding":[{"system":%s,"code":%q}]}}`+"\n",
			patient,
			value,
			system,
			code,
		)
	}
	formatCodes := func(codes string) string {
		return "columns: {crp: {codes: " + codes + "}, y: {source: observation_status, values: {final: 0}}}"
	}
	central, icu := formatLine("1", `"urn:central"`, "C", 9), formatLine("1", `"urn:icu"`, "C", 2)
	input := newResultFixture("")
	input.mapping = ""
	input.runTable(t, map[string]tableCase{
		"one system":   {icu + formatLine("2", "7", "C", 3), formatCodes("C"), "1 2 0, 2 3 0"},
		"two in a row": {central + icu, formatCodes("C"), "1 _ 0 | mixed_systems crp 1"},
		"two patients": {
			central + formatLine("2", `"urn:icu"`, "C", 2),
			formatCodes("C"),
			"1 9 0, 2 2 0 | mixed_systems crp 1",
		},
		"declared": {central + icu, formatCodes("'urn:icu|C'"), "1 2 0 | unmapped_code code 1"},
		"LOINC": {
			formatLine(
				"1",
				`"http://loinc.org"`,
				"1988-5",
				9,
			) + formatLine(
				"2",
				`"urn:icu"`,
				"1988-5",
				2,
			) + formatLine(
				"3",
				`""`,
				"1988-5",
				3,
			),
			formatCodes("1988-5"),
			"1 9 0, 2 _ 0, 3 3 0 | ambiguous_code crp 1",
		},
	})
}
