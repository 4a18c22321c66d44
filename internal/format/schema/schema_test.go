package schema

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const labsDocument = `
name: labs
kind: table
patient_id: patient_id
max_rows_per_patient: 4
label: sepsis
columns:
  - {name: age, type: integer, min: 0, max: 110}
  - {name: lactate, type: float, min: 0.1, max: 30, scale: log, unit: mmol/L}
  - {name: sepsis, type: category, values: ["0", "1"]}
`

func TestDigestIdentifiesTheSchemaAndNotItsFormatting(t *testing.T) {
	labs := MustParse(labsDocument)
	require.Equal(t, labs, MustParse(labs.Document()))
	require.NotEqual(t, labs.Digest(), MustParse(strings.Replace(labsDocument, "110", "111", 1)).Digest())
	require.Equal(
		t,
		[]int{2, 2, 4, -1},
		[]int{labs.LabelIndex(), labs.ClassCount(), labs.RowBound(), labs.ImageIndex()},
	)
}

func TestParseNamesTheCauseOfAnInvalidSchema(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"name: labs", "name: ../labs", "must match"},
		{"patient_id: patient_id", "", "set either patient_id"},
		{"patient_id: patient_id", "one_row_per_patient: true", "max_rows_per_patient is 4"},
		{"patient_id: patient_id", "patient_id: age", "never published"},
		{"max_rows_per_patient: 4", "", "max_rows_per_patient is 0"},
		{"label: sepsis", "label: age", "must name a category column"},
		{"type: category", "type: enum", `type is "enum"`},
		{"label: sepsis", "target: sepsis", "field target not found"},
		{"name: lactate", "name: age", "declared twice"},
		{"name: lactate", "name: label_probabilities", "reserved name"},
		{"max: 110", "max: -1", "must be below max"},
		{"max: 110", "max: 0", "requires min and max"},
		{"max: 110", "max: .nan", "must be below max"},
		{"max: 110", "max: 1.5", "must be integers"},
		{"min: 0.1", "min: 0", "requires a positive min"},
		{"label: sepsis", "label: sepsis\n---", "several documents"},
		{`"0", "1"`, `"0", Null, Null`, `"Null" is empty or repeated`},
		{"type: float", "type: date", `type is "date"`},
		{`"0", "1"`, `"0", "0"`, "empty or repeated"},
	} {
		_, err := Parse([]byte(strings.Replace(labsDocument, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestLevelsIncreaseAndEncodeToThemselves(t *testing.T) {
	for _, column := range []Column{
		{Type: TypeInteger, Min: 0, Max: 1},
		{Type: TypeInteger, Min: -127, Max: 128},
		{Type: TypeInteger, Min: 1, Max: 1e15, Scale: ScaleLog},
		{Type: TypeFloat, Min: -500, Max: 24},
		{Type: TypeFloat, Min: 1e-9, Max: 2e-9},
		{Type: TypeFloat, Min: 1e14, Max: 1e14 + 1},
		{Type: TypeFloat, Min: 0.01, Max: 440, Scale: ScaleLog},
	} {
		require.NoError(t, column.initialize())
		levels := column.Levels()
		require.IsIncreasing(t, levels)
		require.LessOrEqual(t, len(levels), MaxLevelCount)
		for code, level := range levels {
			require.EqualValues(t, code, column.EncodeNumber(level))
			require.True(t, column.Type == TypeFloat || level == math.Trunc(level))
		}
		require.Equal(t, column.Min, levels[column.EncodeNumber(math.Inf(-1))])
		require.Equal(t, column.Max, levels[column.EncodeNumber(1e308)])
		require.Equal(t, column.MissingCode(), column.EncodeNumber(math.NaN()))
	}
}

func TestRoundLaboratoryValuesAreLevels(t *testing.T) {
	for _, test := range []struct{ low, high, stepsPerUnit float64 }{{20, 200, 1}, {3, 22, 10}, {70, 100, 2}, {6.8, 7.8, 100}} {
		column := Column{Type: TypeFloat, Min: test.low, Max: test.high}
		require.NoError(t, column.initialize())
		for step := math.Round(test.low * test.stepsPerUnit); step <= test.high*test.stepsPerUnit; step++ {
			require.Contains(t, column.Levels(), step/test.stepsPerUnit)
		}
	}
}

func TestTextureIsRegisteredAsOrdinaryColumns(t *testing.T) {
	const texture = "{name: tile, type: texture, channels: 3}"
	document := strings.Replace(labsDocument, "  - {name: sepsis", "  - "+texture+"\n  - {name: sepsis", 1)
	tissue := MustParse(document)
	require.Len(t, tissue.Columns, 3+28)
	require.Equal(t, tissue, MustParse(tissue.Document()))
	// Releases that know no texture refuse an unknown field or type.
	require.NotRegexp(t, "texture|channels", tissue.Document())
	require.Equal(t, []int{2, 3}, []int{tissue.Texture().FirstIndex, tissue.Texture().ChannelCount})
	input := tissue.DeriveInputSchema()
	require.Equal(
		t,
		[]int{2, 3, 3 * ImageSize},
		[]int{input.ImageIndex(), input.LabelIndex(), input.Columns[2].CellSize()},
	)
	require.Len(t, MustParse(strings.Replace(document, "channels: 3", "channels: 1", 1)).Texture().Columns, 22)
	require.Nil(t, MustParse(strings.Replace(tissue.Document(), `"max":12.5`, `"max":12`, 1)).Texture())

	for _, test := range []struct{ old, replacement, expected string }{
		{", channels: 3", "", "channels is 0; expected 1 for gray or 3 for color"},
		{"channels: 3", "channels: 3, height: 64", "no setting but channels"},
		{"min: 0,", "channels: 1, min: 0,", "channels requires type texture"},
		{texture, texture + "\n  - {name: b, type: texture, channels: 1}", "only one column of type texture"},
		{"kind: table", "kind: scan", "needs kind table"},
		{"name: tile", "name: age", "another column's"},
		{"name: age", "name: tile_median", "declared twice"},
		{"label: sepsis", "outcomes: [tile_median]", "cannot be outcomes"},
	} {
		_, err := Parse([]byte(strings.Replace(document, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func loadWithCategory(t *testing.T, category string) (*Schema, error) {
	path := filepath.Join(t.TempDir(), "schema.yaml")
	require.NoError(
		t,
		os.WriteFile(path, []byte(`{name: scans, kind: scan, one_row_per_patient: true, label: y, columns: [
  {name: image, type: image, height: 28, width: 28}, {name: y, type: category, values: [a, "`+category+`"]}]}`), 0o600),
	)
	return Load(path)
}

func TestLoadRefusesSchemaThatRegistrationWouldAlter(t *testing.T) {
	for _, character := range []string{"0085", "007F", "009C", "FFFE"} {
		_, err := loadWithCategory(t, `other\u`+character+"unknown")
		require.ErrorContains(t, err, "U+"+character)
	}
	loaded, err := loadWithCategory(t, `\u2026\u2028\ufeff\t\u00a0\U0001F600`)
	require.NoError(t, err)
	require.Equal(t, loaded.Digest(), MustParse(string(loaded.Document())).Digest())
}

func TestLoadRefusesSchemaWithoutRoomForEncoding(t *testing.T) {
	small, err := loadWithCategory(t, "b")
	require.NoError(t, err)
	_, err = loadWithCategory(t, strings.Repeat("b", maxDocumentSize-len(small.Document())-5))
	require.ErrorContains(t, err, "when registered")
}

func TestLoadRefusesAnUnusableConstraint(t *testing.T) {
	loadSchema := func(column, constraints string) (*Schema, error) {
		path := filepath.Join(t.TempDir(), "schema.yaml")
		require.NoError(t, os.WriteFile(path, []byte(`{name: t, kind: table, one_row_per_patient: true, label: label,
			columns: [`+column+`, {name: label, type: category, values: [a, b]}], constraints: [`+constraints+`]}`), 0o600))
		return Load(path)
	}
	const age = "{name: age, type: integer, min: 0, max: 110}"
	loaded, err := loadSchema(age, `"age < 100 OR label <> 'a'"`)
	require.NoError(t, err)
	require.Equal(t, loaded.Digest(), MustParse(loaded.Document()).Digest())
	for constraints, expected := range map[string]string{
		`"weight > 0"`: `constraint "weight > 0": "weight" is not one of the columns`,
		`"age > 200"`:  "true for no value",
		`""`:           "is empty",
		strings.Repeat(`"age > 1",`, MaxConstraintCount+1):           "the limits are 64 and 16384",
		strings.Repeat(`"age > 1`+strings.Repeat(" ", 4000)+`",`, 5): "the limits are 64 and 16384",
	} {
		_, err := loadSchema(age, constraints)
		require.ErrorContains(t, err, expected)
	}
	_, err = loadSchema("{name: image, type: image, height: 28, width: 28}", `"label = 'a'"`)
	require.ErrorContains(t, err, "a table with images takes none")
}

func parseScanSchema(tableSettings, imageSettings, labelSettings string) (*Schema, error) {
	return Parse(fmt.Appendf(nil, `{name: t, kind: scan, one_row_per_patient: true, label: y, columns: [
		{name: x, type: image, height: 28, width: 28, %s}, {name: y, type: category, values: [a, b], %s}], %s}`,
		imageSettings, labelSettings, tableSettings))
}

func TestEncodingIsSetOnTheTableOrItsImage(t *testing.T) {
	onTable, err := parseScanSchema("encoding: raw", "", "")
	require.NoError(t, err)
	onImage, err := parseScanSchema("", "encoding: raw", "")
	require.NoError(t, err)
	require.Equal(t, onImage.Digest(), onTable.Digest())
	require.False(t, MustParse(onTable.Document()).ResolveEncoding(EncodingCompact).HasCompactImages())
	for expected, settings := range map[string][3]string{
		`encoding is "jpeg"`:  {"encoding: jpeg"},
		"only once":           {"encoding: raw", "encoding: compact"},
		"requires type image": {2: "encoding: raw"},
	} {
		_, err := parseScanSchema(settings[0], settings[1], settings[2])
		require.ErrorContains(t, err, expected)
	}
}

func TestUnusableDerivationNamesTheCause(t *testing.T) {
	const number, category = "type: float, min: 0, max: 9", "type: category, values: [F, M]"
	parseDerivation := func(time, column, rule string) (*Schema, error) {
		return Parse([]byte(`{name: t, kind: table, one_row_per_patient: true, outcomes: [sex], ` + time + ` columns: [
			{name: crp, unit: mg/L, ` + number + `}, {name: sex, ` + category + `},
			{name: x, ` + column + `, derive: {` + rule + `}}]}`))
	}
	for expected, test := range map[string][2]string{
		`from is "x"`:              {number, "from: x, lag: 1"},
		`from is "hr"`:             {number, "from: hr, lag: 1"},
		`aggregate is "median"`:    {number, "from: crp, aggregate: median"},
		"are -1, 0 and 0":          {number, "from: crp, lag: -1"},
		"set lag, change or":       {number, "from: crp"},
		"window requires":          {number, "from: crp, lag: 1, window: 2"},
		"not both":                 {number, "from: crp, lag: 1, change: 1"},
		`with the values of "sex"`: {number, "from: sex, lag: 1"},
		"the result is a number":   {category, "from: sex, aggregate: count"},
		`"sex" is a category`:      {number, "from: sex, aggregate: max"},
		`has the unit "mg/dL"`:     {number + ", unit: mg/dL", "from: crp, change: 1"},
	} {
		_, err := parseDerivation("time: {name: hour},", test[0], test[1])
		require.ErrorContains(t, err, expected)
	}
	for time, expected := range map[string]string{"": "derive requires time", "time: {name: t, unit: h},": `unit "h"`} {
		_, err := parseDerivation(time, number, "from: crp, lag: 1")
		require.ErrorContains(t, err, expected)
	}
	parsed, err := parseDerivation("time: {name: t, unit: day},", category, "from: sex, lag: 1")
	require.NoError(t, err)
	require.Equal(t, parsed.Digest(), MustParse(string(parsed.Document())).Digest())
	require.False(t, parsed.ListLabelProjections()[0].Schema.HasDerivedColumns())
}
