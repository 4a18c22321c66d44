package quality

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/test/slowtest"
)

// collectWarnings judges other patients of the same site, after damage, as the sample of a generator.
func collectWarnings(t *testing.T, tableSchema *schema.Schema, damage func(*dataset.Dataset, *batch.Batch)) string {
	data := simulator.Simulate(tableSchema, 1, 0, 2000)
	other := simulator.Simulate(tableSchema, 2, 0, 2000)
	sample := batch.New(tableSchema, other.RowCount())
	for index, cells := range other.Columns {
		copy(sample.Columns[index], cells)
	}
	damage(data, sample)
	page, verdict, err := RenderReport(data, &records.Report{}, state.ArtifactInfo{}, sample)
	require.NoError(t, err)
	require.Equal(t, len(verdict.Warnings) == 0, strings.Contains(string(page), "this generator is usable"))
	require.Equal(t, len(verdict.Warnings), strings.Count(string(page), "<li>"))
	return strings.Join(verdict.Warnings, "\n")
}

func TestVerdictNamesEachProblem(t *testing.T) {
	slowtest.SkipIfShort(t)
	labs := simulator.LabSchema()
	scans := simulator.ScanSchema()
	for _, tableSchema := range []*schema.Schema{labs, scans} {
		require.Empty(t, collectWarnings(t, tableSchema, func(*dataset.Dataset, *batch.Batch) {}))
	}
	random := rand.NewChaCha8([32]byte{})
	for _, test := range []struct {
		expected string
		schema   *schema.Schema
		damage   func(*dataset.Dataset, *batch.Batch)
	}{
		{"no label signal", labs, func(_ *dataset.Dataset, sample *batch.Batch) { slices.Reverse(sample.Labels()) }},
		{"no label signal", scans, func(_ *dataset.Dataset, sample *batch.Batch) { slices.Reverse(sample.Labels()) }},
		{"scans are mostly noise", scans, func(_ *dataset.Dataset, sample *batch.Batch) {
			_, _ = random.Read(sample.Pixels())
		}},
		{"do not predict their own label", labs, func(data *dataset.Dataset, _ *batch.Batch) {
			slices.Reverse(data.Labels())
		}},
		{"outside the largest class", labs, func(data *dataset.Dataset, _ *batch.Batch) { clear(data.Labels()) }},
		{"shares of the classes", scans, func(_ *dataset.Dataset, sample *batch.Batch) { clear(sample.Labels()) }},
		{"columns are far", labs, func(_ *dataset.Dataset, sample *batch.Batch) {
			for _, codes := range sample.Columns[:10] {
				clear(codes)
			}
		}},
	} {
		require.Contains(t, collectWarnings(t, test.schema, test.damage), test.expected)
	}
}

func TestVerdictSaysForWhatTheGeneratorIsUsable(t *testing.T) {
	labs := simulator.LabSchema()
	data := simulator.Simulate(labs, 1, 0, 4000)
	sample := batch.New(labs, data.RowCount())
	for index, cells := range data.Columns {
		copy(sample.Columns[index], cells)
	}
	page, verdict, err := RenderReport(data, &records.Report{}, state.ArtifactInfo{}, sample)
	require.NoError(t, err)
	require.Empty(t, verdict.Exclusions)
	require.Contains(t, string(page), `<li class="use">studying or predicting relations among the other columns`)

	// A shuffle within each class keeps every column and its relation to the label.
	random := rand.New(rand.NewPCG(1, 1))
	for _, cells := range sample.Columns {
		for row, label := range data.Labels() {
			if other := random.IntN(row + 1); data.Labels()[other] == label {
				cells[row], cells[other] = cells[other], cells[row]
			}
		}
	}
	page, verdict, err = RenderReport(data, &records.Report{}, state.ArtifactInfo{}, sample)
	require.NoError(t, err)
	require.Contains(t, verdict.Uses, `predicting "sepsis"`)
	require.Contains(t, string(page), "usable only for")
	require.Contains(
		t,
		string(page),
		"not usable for studying or predicting relations among the other columns: 10 of the 10",
	)
}

func TestVerdictExcludesABlurredStepInATail(t *testing.T) {
	tableSchema := schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: died, columns: [
		{name: age, type: integer, min: 0, max: 99}, {name: months, type: integer, min: 0, max: 99},
		{name: died, type: category, values: ["no", "yes"]}]}`)
	random := rand.New(rand.NewPCG(1, 1))
	// Every row with stepCode months is a death. No row has code 100, which is a missing cell.
	drawRows := func(stepCode byte) *batch.Batch {
		rows := batch.New(tableSchema, 10_000)
		for row := range rows.RowCount {
			age, months := byte(random.IntN(100)), byte(random.IntN(100))
			rows.Columns[0][row], rows.Columns[1][row] = age, months
			if months == stepCode || random.IntN(200) < int(age) {
				rows.Labels()[row] = 1
			}
		}
		return rows
	}
	for end, stepCode := range map[string]byte{"lowest": 0, "highest": 99} {
		data := convertToDataset(drawRows(stepCode))
		_, verdict, err := RenderReport(data, &records.Report{}, state.ArtifactInfo{}, drawRows(stepCode))
		require.NoError(t, err)
		require.NotEmpty(t, verdict.Uses)
		require.Empty(t, verdict.Exclusions)

		_, verdict, err = RenderReport(data, &records.Report{}, state.ArtifactInfo{}, drawRows(100))
		require.NoError(t, err)
		require.Len(t, verdict.Exclusions, 1)
		require.Contains(t, verdict.Exclusions[0],
			`"died" at the `+end+` values of "months" (100% of those real rows have class "yes"`)
		require.Contains(t, verdict.Exclusions[0], "under constraints")
		require.Equal(t, end == "lowest", strings.Contains(verdict.Exclusions[0], "kind: course"))
	}
}

func TestBlurredTailsWithoutARuleAreOneExclusionWithoutAdvice(t *testing.T) {
	tableSchema := schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: died, columns: [
		{name: pulse, type: integer, min: 0, max: 49}, {name: lactate, type: integer, min: 0, max: 49},
		{name: died, type: category, values: ["no", "yes"]}]}`)
	random := rand.New(rand.NewPCG(1, 1))
	drawRows := func(tailRisk float64) *batch.Batch {
		rows := batch.New(tableSchema, 10_000)
		for row := range rows.RowCount {
			pulse, lactate, risk := byte(random.IntN(50)), byte(random.IntN(50)), 0.1
			if pulse == 0 || lactate == 49 {
				risk = tailRisk
			}
			rows.Columns[0][row], rows.Columns[1][row], rows.Labels()[row] = pulse, lactate, byte(random.Float64()+risk)
		}
		return rows
	}
	var verdict Verdict
	verdict.judgeTails(convertToDataset(drawRows(0.9)), drawRows(0.1))
	require.Len(t, verdict.Exclusions, 1)
	require.Regexp(t, `lowest values of "pulse".*highest values of "lactate"`, verdict.Exclusions[0])
	require.NotContains(t, verdict.Exclusions[0], "operator")
}

func convertToDataset(rows *batch.Batch) *dataset.Dataset {
	data := &dataset.Dataset{Schema: rows.Schema, Columns: rows.Columns, PatientCount: rows.RowCount}
	for patient := range uint32(rows.RowCount) {
		data.Patients = append(data.Patients, patient)
	}
	return data
}

const effusionClass = 2

func TestVerdictNamesOneClassOfNoise(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	warnings := collectWarnings(t, simulator.ScanSchema(), func(_ *dataset.Dataset, sample *batch.Batch) {
		for row, label := range sample.Labels() {
			if label == effusionClass {
				scan := sample.Pixels()[row*schema.ImageSize:][:schema.ImageSize]
				for index := range scan {
					scan[index] = scan[index]/2 + byte(random.IntN(128))
				}
			}
		}
	})
	require.Contains(t, warnings, `scans of class "effusion" are mostly noise`)
	require.Equal(t, 1, strings.Count(warnings, "mostly noise"), "the error over all classes is within its limit")
}

func TestVerdictNamesAClassWithoutSyntheticRows(t *testing.T) {
	const realRowCount = 20
	warnings := collectWarnings(t, simulator.ScanSchema(), func(data *dataset.Dataset, sample *batch.Batch) {
		for _, labels := range [][]byte{data.Labels()[realRowCount:], sample.Labels()} {
			for row, label := range labels {
				if label == effusionClass {
					labels[row] = 0
				}
			}
		}
		data.Labels()[0] = effusionClass
	})
	require.Contains(t, warnings, `Class "effusion" has no synthetic row`)
}

func TestVerdictNamesOneColumnFarFromTheRealOne(t *testing.T) {
	warnings := collectWarnings(t, simulator.LabSchema(), func(_ *dataset.Dataset, sample *batch.Batch) {
		clear(sample.Columns[0])
	})
	require.Contains(t, warnings, `Column "age" is far from the real one`)
}

// The generator reproduces clamped values exactly, so only the input's report shows their loss.
func TestVerdictNamesMisreadColumns(t *testing.T) {
	tableSchema := schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: y, columns: [
		{name: celsius, type: integer, min: 25, max: 45}, {name: pulse, type: integer, min: 20, max: 220},
		{name: y, type: category, values: [a, b]}]}`)
	for name, testCase := range map[string]struct {
		cell      string
		rowCount  int
		isMisread bool
	}{
		"clamped":         {"99", 500, true},
		"unreadable":      {"warm", 500, true},
		"a few outliers":  {"99", 5, false},
		"within the grid": {"38", 500, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "input.csv")
			content := "celsius,pulse,y\n" + strings.Repeat("37,70,a\n37,120,b\n", 500-testCase.rowCount) +
				strings.Repeat(testCase.cell+",70,a\n"+testCase.cell+",120,b\n", testCase.rowCount)
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			data, input, err := records.Read(tableSchema, path, records.Options{})
			require.NoError(t, err)
			sample := batch.New(tableSchema, data.RowCount())
			for index, cells := range data.Columns {
				copy(sample.Columns[index], cells)
			}
			page, verdict, err := RenderReport(data, input, state.ArtifactInfo{}, sample)
			require.NoError(t, err)
			require.Equal(t, !testCase.isMisread, strings.Contains(string(page), "this generator is usable"))
			require.Contains(t, string(page), "swapped labels")
			if testCase.isMisread {
				require.Len(t, verdict.Warnings, 1)
				require.Contains(t, verdict.Warnings[0], `Column "celsius" was not read as written`)
			}
		})
	}
}

func TestVerdictJudgesEachOutcome(t *testing.T) {
	slowtest.SkipIfShort(t)
	labs := simulator.LabSchema()
	ageIndex := labs.FindColumn("age")
	for outcomes, expectedCount := range map[string]int{`["age", "sepsis"]`: 2, "[]": 0} {
		tableSchema := schema.MustParse(strings.Replace(labs.Document(), `"label":"sepsis"`, `"outcomes":`+outcomes, 1))
		data := simulator.Simulate(labs, 1, 0, 6000)
		hasAge := make([]bool, data.RowCount())
		for row, code := range data.Columns[ageIndex] {
			hasAge[row] = code != labs.Columns[ageIndex].MissingCode()
		}
		data = data.CopyRows(hasAge)
		data.Schema = tableSchema
		sample := batch.New(tableSchema, data.RowCount())
		for index, cells := range data.Columns {
			copy(sample.Columns[index], cells)
		}
		slices.Reverse(sample.Columns[ageIndex])
		page, verdict, err := RenderReport(data, &records.Report{}, state.ArtifactInfo{}, sample)
		require.NoError(t, err)
		require.Len(t, verdict.Signals, expectedCount)
		if expectedCount == 0 {
			require.Contains(t, verdict.Uses, "describing single columns")
			continue
		}
		require.Len(t, verdict.Warnings, 1)
		require.Contains(t, verdict.Warnings[0], `no label signal for "age": a model trained on them has R²`)
		require.Contains(t, string(page), "A model of sepsis has AUC 0.")
	}
}
