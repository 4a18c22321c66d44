package training

import (
	"bytes"
	"cmp"
	"fmt"
	"image"
	"image/png"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/internal/site/state"
)

var (
	gateOptions = Options{GeneratorCost: budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000}}
	gateSchema  = schema.MustParse(`{name: t, kind: table, patient_id: id, max_rows_per_patient: 1, label: y,
columns: [{name: x, type: integer, min: 0, max: 99}, {name: y, type: category, values: ["0", "1"]}]}`)
)

// formatPatients repeats lines, in which # is the patient's number, for the patients from start to end.
func formatPatients(start, end int, lines string) string {
	var content strings.Builder
	for patient := start; patient < end; patient++ {
		content.WriteString(strings.ReplaceAll(lines, "#", fmt.Sprint(patient)) + "\n")
	}
	return content.String()
}

// formatCohort gives caseLines to the first 2,000 of 10,000 patients.
func formatCohort(header, caseLines, otherLines string) string {
	return header + "\n" + formatPatients(0, 2000, caseLines) + formatPatients(2000, 10_000, otherLines)
}

// export is a main file, a mapping and an optional joined.csv.
type export struct {
	schema                         *schema.Schema
	name, content, mapping, joined string
}

func createSite(t *testing.T) *state.Site {
	site, err := state.Create(t.TempDir(), state.GetDefaultCap())
	require.NoError(t, err)
	return site
}

func (e export) newCheck(t *testing.T, site *state.Site, options Options) (*InputCheck, *dataset.Dataset) {
	path := cmp.Or(e.name, "input.csv")
	for path, content := range map[string]string{path: e.content, "mapping.yaml": e.mapping, "joined.csv": e.joined} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	mapping, err := records.LoadMapping("mapping.yaml")
	require.NoError(t, err)
	data, report, err := records.Read(
		cmp.Or(e.schema, gateSchema),
		path,
		records.Options{Mapping: mapping, OmitsSharedImages: true},
	)
	require.NoError(t, err)
	check, err := NewInputCheck(site, cmp.Or(e.schema, gateSchema), report, mapping, options)
	require.NoError(t, err)
	return check, data
}

// requireVerdict expects that both commands refuse check with a finding that has expectedText, or else accept it.
func requireVerdict(t *testing.T, check *InputCheck, expectedText string) {
	t.Helper()
	failures := slices.DeleteFunc(check.ListFindings(), func(finding Finding) bool { return !finding.IsFailure })
	if expectedText == "" {
		require.Empty(t, failures)
		require.NoError(t, check.DrawVerdict())
		return
	}
	require.Contains(t, fmt.Sprint(failures), expectedText)
	require.Error(t, check.DrawVerdict())
}

func TestThirdClassThatMayBeBlankIsReportedButNotRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	threeClasses := schema.MustParse(`{name: t, kind: table, patient_id: id, max_rows_per_patient: 1, label: y,
columns: [{name: x, type: integer, min: 0, max: 99}, {name: y, type: category, values: [a, b, c]}]}`)
	content := formatCohort("id,x,y", "#,5,a", "#,5,b") + formatPatients(10_000, 11_000, "#,5,")
	check, _ := export{schema: threeClasses, content: content}.newCheck(t, createSite(t), gateOptions)
	require.Contains(t, fmt.Sprint(check.ListFindings()), `only 0 patients have the class "c"`)
	requireVerdict(t, check, "")
}

// Each fault is refused with the mapping line that settles it, after which every case has its label.
func TestFaultThatLosesAClassIsRefusedUntilItIsSettled(t *testing.T) {
	const long = "long: {code: code, value: value}\ncolumns: {x: {codes: X}, y: {default: 0, "
	const join = "columns: {y: {default: 0}}\njoins: [{file: joined.csv, "
	const strict = "long: {code: code, value: value}\ncolumns: {x: {codes: X}, y: {codes: died"
	const lostClass = `only 0 patients have the class "1" of "y", while 2000`
	wide, visits := formatCohort("id,x", "#,5", "#,5"), formatCohort("id,visit,x", "#,#,5", "#,#,5")
	for name, test := range map[string]struct {
		export
		expectedText, settledMapping string
	}{
		"renamed code": {
			export{content: formatCohort("id,code,value", "#,X,5\n#,DEATH,1", "#,X,5"), mapping: long + "codes: died}}"},
			`holds the label "y" for 0 patients`, long + "codes: DEATH}}",
		},
		"code in another case": {
			export{content: formatCohort("id,code,value", "#,X,5\n#,DIED,1", "#,X,5\n#,died,0"), mapping: long + "codes: died}}"},
			"Add it to the column's codes", long + "codes: [died, DIED]}}",
		},
		"event without a value": {
			export{content: formatCohort("id,code,value", "#,X,5\n#,died,", "#,X,5\n#,died,0"), mapping: long + "codes: died}}"},
			"event_value", long + "codes: died, event_value: 1}}",
		},
		"one of two codes renamed": {
			export{content: formatCohort("id,code,value", "#,X,5\n#,DEATH,1", "#,X,5\n#,alive,0"), mapping: long + "codes: [died, alive]}}"},
			lostClass, long + "codes: [DEATH, alive]}}",
		},
		"event without a value or a default": {
			export{content: formatCohort("id,code,value", "#,X,5\n#,died,", "#,X,5\n#,died,0"), mapping: strict + "}}"},
			lostClass, strict + ", event_value: 1}}",
		},
		"later record of another class": {
			export{content: formatCohort("id,code,value", "#,X,5\n#,died,0\n#,died,1", "#,X,5\n#,died,0"), mapping: strict + "}}"},
			"2000 one whose records disagree", "",
		},
		"blank label of a later row": {
			export{content: formatCohort("id,x,y", "#,5,0\n#,5,", "#,5,0")}, lostClass, "columns: {y: {default: 1}}",
		},
		"cases with another key": {
			export{content: wide, joined: formatCohort("id,y", "P#,1", "#,0"), mapping: join + "key: id}]"}, lostClass, "",
		},
		"unknown class": {
			export{content: formatCohort("id,x,y", "#,5,dead", "#,5,0"), mapping: "columns: {y: {default: 0}}"},
			"values setting", "columns: {y: {values: {dead: 1}}}",
		},
		"contradictory joined rows": {
			export{content: wide, joined: formatCohort("id,y", "#,0\n#,1", "#,0"), mapping: join + "key: id}]"},
			"keep: last", join + "key: id, keep: last}]",
		},
		"shared joined row": {
			export{content: formatCohort("id,visit,x", "#,a,5", "#,#,5"), joined: "visit,y\na,1\n", mapping: join + "key: visit}]"},
			"lookup: true", join + "key: visit, lookup: true}]",
		},
		"row of units": {
			export{content: strings.Replace(formatCohort("id,x,y", "#,5,1", "#,5,0"), "\n", "\nsmith,kg,\n", 1)},
			"unit_row", "columns: {x: {unit: kg}}",
		},
		"unquoted commas": {export{content: formatCohort("id,x,y", "#,5,5,1", "#,5,0")}, "unattributed_records: drop", ""},
		"blank joined IDs": {
			export{content: visits, joined: formatCohort("id,visit,y", ",#,1", "#,#,0"), mapping: "fill_down: id\n" + join + "key: visit}]"},
			"unattributed_joined_row", "",
		},
		"unreadable keys": {
			export{content: formatCohort("id,visit,x", "#,1.2E+11,5", "#,#,5"), joined: formatCohort("visit,y", "#,1", "#,0"), mapping: join + "key: visit}]"},
			"unreadable_key", "",
		},
		"join without a match": {export{content: wide, joined: "id,y\n" + formatPatients(0, 2000, "P#,1"), mapping: join + "key: id}]"}, "matches 0 patients", ""},
		"mixed units": {
			export{content: formatCohort("id,code,value,unit,y", "#,X,1,dL,1", "#,X,90,mL,0"), mapping: "{long: {code: code, value: value}, columns: {x: {codes: X}}}"},
			"mixed_units", "{long: {code: code, value: value}, columns: {x: {codes: X, unit: dL}}}",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			cryptotest.SetGlobalRandom(t, 1)
			check, _ := test.newCheck(t, createSite(t), gateOptions)
			requireVerdict(t, check, test.expectedText)
			if test.mapping = test.settledMapping; test.mapping != "" {
				check, _ = test.newCheck(t, createSite(t), gateOptions)
				requireVerdict(t, check, "")
				require.Equal(t, 2000, check.input.Losses.Outcomes[0].Classes[1].KeptCount)
			}
		})
	}
}

// Every limit that a clean export approaches is a chance of refusal for each scheduled fit.
func TestCleanExportIsAlmostNeverRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	check, _ := export{content: formatCohort("id,x,y", "#,5,1", "#,5,0")}.newCheck(t, createSite(t), gateOptions)
	scale := gateOptions.newGate().Scale
	for _, limit := range check.listLimits(scale) {
		require.LessOrEqual(t, limit.score, -cleanLogOdds*scale, limit.message)
	}
}

func TestFewFaultsAreOnlyAWarning(t *testing.T) {
	t.Chdir(t.TempDir())
	cryptotest.SetGlobalRandom(t, 1)
	check, _ := export{content: formatCohort("id,x,y", "#,5,1", "#,5,0") + formatPatients(0, 100, "p#,old,dead")}.
		newCheck(t, createSite(t), gateOptions)
	requireVerdict(t, check, "")
	require.Contains(t, fmt.Sprint(check.ListFindings()), "100 patients lose a row to a doubtful label")
}

func TestOnlyAFirstFitRefusesUnattributedRecords(t *testing.T) {
	t.Chdir(t.TempDir())
	cryptotest.SetGlobalRandom(t, 1)
	site, clean := createSite(t), export{content: formatCohort("id,x,y", "#,5,1", "#,5,0")}
	for _, lineCount := range []int{1, 9000} {
		input := export{content: clean.content + strings.Repeat("extra,5,5,1\n", lineCount)}
		check, _ := input.newCheck(t, site, gateOptions)
		require.ErrorIs(t, check.DrawVerdict(), ErrUnattributedRecords)
		require.InDelta(t, 1, check.ListFindings()[0].RefusalProbability, 0)
		input.mapping = "unattributed_records: drop"
		check, _ = input.newCheck(t, site, gateOptions)
		requireVerdict(t, check, "")
	}
	cleanCheck, data := clean.newCheck(t, site, gateOptions)
	_, err := Train(site, data, gateOptions)
	require.NoError(t, err)
	check, _ := export{content: clean.content + strings.Repeat("extra,5,5,1\n", 9000)}.newCheck(t, site, gateOptions)
	requireVerdict(t, check, "")
	require.Contains(t, fmt.Sprint(check.ListFindings()), "9000 records are malformed")
	cleanCheck.previous, cleanCheck.previousSample = check.previous, check.previousSample
	require.Equal(t, cleanCheck.listLimits(71), check.listLimits(71))
}

func TestRefreshRefusesALargeFall(t *testing.T) {
	t.Chdir(t.TempDir())
	cryptotest.SetGlobalRandom(t, 1)
	formatCounts := func(caseCount, otherCount int) string {
		return "id,x,y\n" + formatPatients(0, caseCount, "#,5,1") + formatPatients(0, otherCount, "p#,5,0")
	}
	site := createSite(t)
	_, data := export{content: formatCounts(2000, 8000)}.newCheck(t, site, gateOptions)
	_, err := Train(site, data, gateOptions)
	require.NoError(t, err)
	for _, test := range []struct{ content, mapping, expectedText string }{
		{formatCounts(2000, 8000), "", ""},
		{formatCounts(1800, 7000), "", ""},
		{formatCounts(2000, 30_000), "", ""},
		{formatCounts(4400, 5600), "", ""},
		{formatCounts(6500, 3500), "", `3500 patients have the class "0"`},
		{formatCohort("id,x,y", "#,5,5,1", "#,5,0"), "", `0 patients have the class "1" of "y", and the previous fit had about`},
		{formatCounts(400, 10_000), "", `columns: {y: {min_patients: {"1": 0}}}`},
		{formatCounts(400, 10_000), `columns: {y: {min_patients: {"1": 0}}}`, ""},
		{formatCounts(2000, 8000), `columns: {y: {min_patients: {"1": 3000}}}`, "min_patients is 3000"},
		{formatCounts(0, 10_000), "min_patients: 3000", `0 patients have the class "1"`},
		{formatCounts(1000, 4000), "", "set the mapping's min_patients"},
		{formatCounts(1000, 4000), "min_patients: 4000", ""},
		{formatCounts(2000, 8000), "min_patients: 11000", "min_patients is 11000"},
	} {
		check, _ := export{content: test.content, mapping: test.mapping}.newCheck(t, site, gateOptions)
		requireVerdict(t, check, test.expectedText)
	}

	require.NoError(t, os.WriteFile(getCountPath(site, "t"), []byte("{"), 0o600))
	_, err = NewInputCheck(site, gateSchema, &records.Report{}, records.Mapping{}, gateOptions)
	require.ErrorContains(t, err, "delete it to compare with the generator")
	require.NoError(t, os.Remove(getCountPath(site, "t")))
	check, _ := export{content: formatCounts(2000, 8000)}.newCheck(t, site, gateOptions)
	requireVerdict(t, check, "")
	require.Contains(t, fmt.Sprint(check.ListFindings()), "left no counts")
	check, _ = export{content: formatCohort("id,x,y", "#,5,5,1", "#,5,0")}.newCheck(t, site, gateOptions)
	requireVerdict(t, check, `0 patients have the class "1" of "y", and the previous fit had about`)
}

func TestRefreshRefusesTheLossOfAClassOfAnyOutcome(t *testing.T) {
	t.Chdir(t.TempDir())
	cryptotest.SetGlobalRandom(t, 1)
	site := createSite(t)
	input := export{content: formatCohort("id,x,y,z", "#,5,0,b", "#,5,0,a"), schema: schema.MustParse(
		`{name: t, kind: table, patient_id: id, max_rows_per_patient: 1, outcomes: [y, z], columns: [{name: x, type: integer, max: 99},
{name: z, type: category, values: [a, b]}, {name: y, type: category, values: ["0", "1"]}]}`,
	)}
	_, data := input.newCheck(t, site, gateOptions)
	_, err := Train(site, data, gateOptions)
	require.NoError(t, err)
	check, _ := input.newCheck(t, site, gateOptions)
	requireVerdict(t, check, "")
	input.content = strings.ReplaceAll(input.content, ",b", ",a")
	check, _ = input.newCheck(t, site, gateOptions)
	requireVerdict(t, check, `0 patients have the class "b" of "z"`)
}

func TestRefreshRefusesAColumnThatHasBecomeBlank(t *testing.T) {
	t.Chdir(t.TempDir())
	cryptotest.SetGlobalRandom(t, 1)
	const mapping = "long: {code: code, value: value}\ncolumns: {x: {codes: X}, rare: {codes: R}, crp: {codes: C%s}}"
	site := createSite(t)
	input := export{
		content: formatCohort(
			"id,y,code,value",
			"#,1,X,5\n#,1,C,7",
			"#,0,X,5\n#,0,C,7",
		),
		mapping: fmt.Sprintf(mapping, ""),
		schema: schema.MustParse(`{name: t, kind: table, patient_id: id, max_rows_per_patient: 1, label: y, columns: [
{name: x, type: integer, max: 99}, {name: crp, type: integer, max: 99}, {name: rare, type: integer, max: 99},
{name: y, type: category, values: ["0", "1"]}]}`),
	}
	_, data := input.newCheck(t, site, gateOptions)
	_, err := Train(site, data, gateOptions)
	require.NoError(t, err)
	check, _ := input.newCheck(t, site, gateOptions)
	requireVerdict(t, check, "")
	require.Empty(t, check.listColumnFallLimits(records.ColumnLosses{Name: "rare"}, 71))
	input.content = strings.ReplaceAll(input.content, ",C,", ",CRP,")
	check, _ = input.newCheck(t, site, gateOptions)
	requireVerdict(t, check, `column "crp" has a value for 0 of 10000 patients`)
	input.mapping = fmt.Sprintf(mapping, ", optional: true")
	check, _ = input.newCheck(t, site, gateOptions)
	requireVerdict(t, check, "")
}

func TestRareClassCanBeDeclared(t *testing.T) {
	t.Chdir(t.TempDir())
	cryptotest.SetGlobalRandom(t, 1)
	input := export{
		content: formatCohort("id,x,y", "#,5,", "#,5,") + "case,5,1\n",
		mapping: "columns: {y: {default: 0}}",
	}
	check, _ := input.newCheck(t, createSite(t), gateOptions)
	requireVerdict(t, check, `columns: {y: {min_patients: {"1": 0}}}`)
	input.mapping = `columns: {y: {default: 0, min_patients: {"1": 0}}}`
	check, _ = input.newCheck(t, createSite(t), gateOptions)
	requireVerdict(t, check, "")

	for name, class := range map[string]string{"y": "dead", "x": "5"} {
		columns := map[string]records.ColumnMapping{name: {MinPatientCounts: map[string]int{class: 0}}}
		_, _, err := records.Read(gateSchema, "input.csv", records.Options{Mapping: records.Mapping{Columns: columns}})
		require.ErrorContains(t, err, "expected a class of an outcome")
	}
}

func TestSharedOrUnreadableImagesOfManyPatientsAreRefused(t *testing.T) {
	const patientCount = 1000
	t.Chdir(t.TempDir())
	cryptotest.SetGlobalRandom(t, 1)
	for index := range patientCount {
		var content bytes.Buffer
		scan := image.NewGray(image.Rect(0, 0, 28, 28))
		scan.Pix[0], scan.Pix[1] = byte(index), byte(index>>8)
		require.NoError(t, png.Encode(&content, scan))
		require.NoError(t, os.WriteFile(fmt.Sprint(index, ".png"), content.Bytes(), 0o600))
	}
	for name, test := range map[string]struct {
		lines, expectedText string
		affectedCount       int
	}{
		"own file twice":      {"#,#.png,b\n#,#.png,b", "", 400},
		"also an absent file": {"#,#.png,b\n#,absent.png,b", "", 400},
		"placeholder for few": {"#,0.png,a", "", 10},
		"placeholder":         {"#,0.png,a", "shared_image", 400},
		"shared second scan":  {"#,#.png,a\n#,0.png,a", "shared_image", 400},
		"unreadable class":    {"#,absent.png,b", `of class "b" have no usable row`, 150},
	} {
		t.Run(name, func(t *testing.T) {
			content := "patient,image,label\n" + formatPatients(0, test.affectedCount, test.lines) +
				formatPatients(test.affectedCount, patientCount, "#,#.png,a")
			options := Options{GeneratorCost: budget.Budget{MicroEpsilon: 8e6, PicoDelta: 1000}}
			check, _ := export{schema: isolationScans, content: content}.newCheck(t, createSite(t), options)
			requireVerdict(t, check, test.expectedText)
		})
	}
}

// A private test errs either way near a limit, so the finding states the probability.
func TestRefusalProbabilityIsThatOfTheDraw(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	gate := gateOptions.newGate()
	for _, test := range []struct {
		losses              records.Losses
		expectedProbability float64
	}{
		{records.Losses{}, 0.999},
		{records.Losses{PatientCount: 301, UnusablePatientCount: 300, InformativePatientCount: 1}, 0.999},
		{records.Losses{PatientCount: 20_000, InformativePatientCount: 20_000, Joins: []records.JoinLosses{{MatchedPatientCount: 5 * gate.Scale}}}, 0.5},
		{records.Losses{PatientCount: 20_000, InformativePatientCount: 20_000, OmittedPatientCount: 15*gate.Scale - gate.Scale}, 0.269},
		{records.Losses{PatientCount: 20_000, InformativePatientCount: 20_000, Columns: []records.ColumnLosses{
			{FirstRowMisreadCount: 1500, MisreadCount: 1500, ReadCount: 18_500},
		}}, 0},
	} {
		check := InputCheck{options: gateOptions, input: &records.Report{Losses: test.losses}}
		require.InDelta(t, test.expectedProbability, check.ListFindings()[0].RefusalProbability, 0.001)
		const drawCount = 20_000
		refusalCount, score := 0, check.computeScore(gate.Scale)
		for range drawCount {
			if gate.DrawRefusal(score) {
				refusalCount++
			}
		}
		require.InDelta(t, test.expectedProbability, float64(refusalCount)/drawCount, 0.015)
		require.Less(t, refusalCount, drawCount, "no input may be refused for certain")
	}
}

func TestCheckSeesEveryStepAndRule(t *testing.T) {
	courses := schema.MustParse(
		`{name: t, kind: course, patient_id: id, time: {name: hour, max: 9}, event: y, columns: [
		{name: x, type: integer, min: 0, max: 50}, {name: y, type: category, values: ["0", "1"]}]}`,
	)
	constrained := schema.MustParse(`{name: t, kind: table, patient_id: id, max_rows_per_patient: 3, label: y,
		constraints: ["x > z"], columns: [{name: x, type: integer, min: 0, max: 99},
		{name: z, type: integer, min: 0, max: 99}, {name: y, type: category, values: ["0", "1"]}]}`)
	formatSteps := func(caseLines, otherLines string) export {
		return export{schema: courses, content: formatCohort("id,hour,x,y", caseLines, otherLines)}
	}
	formatRows := func(caseLines, otherLines string) export {
		return export{schema: constrained, content: formatCohort("id,x,z,y", caseLines, otherLines)}
	}
	const event, noEvent = "#,0,5,0\n#,1,5,1", "#,0,5,0\n#,1,5,0"
	for name, test := range map[string]struct {
		export
		expectedText string
	}{
		"clean courses":         {formatSteps(event, noEvent), ""},
		"a later step":          {formatSteps(event, noEvent+"\n#,2,99,0"), `column "x" is unreadable`},
		"a later unit":          {formatSteps(event, noEvent+"\n#,2,5 kg,0"), `column "x" is unreadable`},
		"outside the course":    {formatSteps(event, "#,-3,99,0\n"+noEvent+"\n#,20,99,0"), ""},
		"mostly outside":        {formatSteps(event, "#,-3,5,0\n#,20,5,0"), "8000 of 10000 patients have no usable row"},
		"a flag of the stay":    {formatSteps("#,0,5,1\n#,1,5,1", noEvent), `2000 patients have the event "y" at their first step`},
		"many prevalent events": {formatSteps(event, "#,0,5,1\n#,1,5,1"), ""},
		"kept constraint":       {formatRows("#,9,5,1", "#,9,5,0\n#,,5,0"), ""},
		"swapped columns":       {formatRows("#,5,9,1", "#,5,9,0"), `"x > z" is broken for 10000`},
		"broken by a later row": {formatRows("#,9,5,1", "#,9,5,0\n#,9,5,0\n#,5,9,0"), `"x > z" is broken for 2666`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			cryptotest.SetGlobalRandom(t, 1)
			check, _ := test.newCheck(t, createSite(t), gateOptions)
			requireVerdict(t, check, test.expectedText)
		})
	}
}
