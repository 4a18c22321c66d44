package quality

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/internal/site/state"
)

var sparseSchema = schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: died, columns: [
	{name: age, type: integer, min: 0, max: 99}, {name: troponin, type: float, min: 0.01, max: 1000, scale: log},
	{name: sodium, type: integer, min: 100, max: 180}, {name: ward, type: category, values: [general, intensive]},
	{name: died, type: category, values: ["no", "yes"]}]}`)

// sparsePopulation defines rows of sparseSchema.
type sparsePopulation struct {
	troponinShare, extremeTroponinShare, meanSodium, maxSodium, intensiveShare, riskFactor float64
}

var realPopulation = sparsePopulation{0.1, 0, 140, 180, 0.04, 1}

func (p sparsePopulation) drawRows(seed uint64) *batch.Batch {
	random, rows := rand.New(rand.NewPCG(seed, 1)), batch.New(sparseSchema, 40_000)
	for row := range rows.RowCount {
		age, troponin := float64(random.IntN(100)), math.Exp(random.NormFloat64())
		if random.Float64() < p.extremeTroponinShare {
			troponin = 500
		}
		if random.Float64() > p.troponinShare {
			troponin = math.NaN()
		}
		for column, value := range []float64{age, troponin, min(p.meanSodium+6*random.NormFloat64(), p.maxSodium)} {
			rows.Columns[column][row] = sparseSchema.Columns[column].EncodeNumber(value)
		}
		rows.Columns[3][row] = byte(random.Float64() + p.intensiveShare)
		rows.Labels()[row] = byte(random.Float64() + p.riskFactor*0.1*math.Pow(age/100, 4))
	}
	return rows
}

// judgeSample returns the exclusions of a sample that has no warning.
func judgeSample(t *testing.T, data *dataset.Dataset, sample *batch.Batch) string {
	_, verdict, err := RenderReport(data, &records.Report{}, state.ArtifactInfo{}, sample)
	require.NoError(t, err)
	require.Empty(t, verdict.Warnings)
	exclusions := strings.Join(verdict.Exclusions, "\n")
	if strings.Contains(exclusions, "describing") {
		require.NotContains(t, verdict.Uses, "describing single columns")
	} else {
		require.Contains(t, verdict.Uses, "describing single columns")
	}
	return exclusions
}

func TestVerdictExcludesAColumnWithADistortedStatistic(t *testing.T) {
	data := convertToDataset(realPopulation.drawRows(1))
	require.Empty(t, judgeSample(t, data, realPopulation.drawRows(2)))
	for expected, distort := range map[string]func(*sparsePopulation){
		`"troponin" \(the real mean is 1\.`:                   func(p *sparsePopulation) { p.extremeTroponinShare = 0.02 },
		`"troponin" \([\d.]+% of the real rows have a value`:  func(p *sparsePopulation) { p.troponinShare = 0.05 },
		`"sodium" \(the real mean is 1[34]`:                   func(p *sparsePopulation) { p.meanSodium = 144 },
		`"sodium" \([\d.]+% of the real values are above 154`: func(p *sparsePopulation) { p.maxSodium = 154 },
		`"ward" \([\d.]+% of the real values are "intensive"`: func(p *sparsePopulation) { p.intensiveShare = 0.01 },
		`"died" \([\d.]+% of the real values are "yes"`:       func(p *sparsePopulation) { p.riskFactor = 0.55 },
	} {
		population := realPopulation
		distort(&population)
		require.Regexp(t, "^describing "+expected+`[^()]*\)$`, judgeSample(t, data, population.drawRows(2)))
	}
}

func TestVerdictExcludesTheEventOfCoursesWithAThirdOfItsRate(t *testing.T) {
	courses := simulator.CourseSchema()
	data := simulator.Simulate(courses, 1, 0, 2000)
	sample := batch.New(courses, data.RowCount())
	for index, cells := range data.Columns {
		copy(sample.Columns[index], cells)
	}
	require.Empty(t, judgeSample(t, data, sample))
	for row, patient := range data.Patients {
		if patient%3 != 0 {
			sample.Labels()[row] = 0
		}
	}
	require.Regexp(t, `describing "sepsis" \([\d.]+% of the real courses have the event`, judgeSample(t, data, sample))
}
