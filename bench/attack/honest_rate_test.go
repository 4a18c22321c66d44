package attack

import (
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/population"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/test/slowtest"
)

// simulateStays returns a population whose outcome, icu_days, is 0 unless the column icu is 1.
func simulateStays(patientCount int) *population.Population {
	tableSchema := schema.MustParse(
		`{name: stays, kind: table, one_row_per_patient: true, outcomes: [icu_days], columns: [
		{name: heart_rate, type: integer, min: 20, max: 200}, {name: lactate, type: float, min: 0.1, max: 30, scale: log},
		{name: cost, type: float, min: 100, max: 1000000, scale: log}, {name: icu_days, type: integer, min: 0, max: 60},
		{name: icu, type: category, values: ["0", "1"]}]}`,
	)
	drawPatients := func(site int, split population.Split) *dataset.Dataset {
		rowCount := patientCount
		if split == population.HeldOut {
			rowCount /= 4
		}
		data := &dataset.Dataset{
			Schema:       tableSchema,
			Columns:      batch.New(tableSchema, rowCount).Columns,
			PatientCount: rowCount,
		}
		random := rand.New(rand.NewPCG(uint64(site), uint64(split)))
		for row := range rowCount {
			severity, icu, days := random.NormFloat64(), 0.0, 0.0
			if random.Float64() < 1/(1+math.Exp(1.5-severity)) {
				icu, days = 1, math.Ceil(math.Exp(1.1+0.3*severity+0.5*random.NormFloat64()))
			}
			for index, value := range []float64{
				85 + 10*severity + 8*random.NormFloat64(), math.Exp(0.4 + 0.4*severity + 0.25*random.NormFloat64()),
				math.Exp(8 + 0.3*severity + 0.8*icu + 0.7*random.NormFloat64()), days,
			} {
				data.Columns[index][row] = tableSchema.Columns[index].EncodeNumber(value)
			}
			data.Columns[4][row] = byte(icu)
			data.Patients = append(data.Patients, uint32(row))
		}
		return data
	}
	return &population.Population{Schema: tableSchema, DrawPatients: drawPatients}
}

func TestPanelsRejectFewHonestBatches(t *testing.T) {
	slowtest.SkipIfShort(t)
	const siteCount, batchCount, maxSiteRate, maxRate = 10, 40, 0.05, 0.003
	// Concurrent fits would divide the seeded noise differently in each run.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	cost, err := budget.New(1, budget.DefaultDelta)
	require.NoError(t, err)
	for name, sites := range map[string]*population.Population{
		"labs":                        population.Simulate(simulator.LabSchema(), population.Options{}),
		"outcome that is mostly zero": simulateStays(50_000),
	} {
		t.Run(name, func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, 1)
			alliance, err := NewAlliance(Config{
				Population: sites, SiteCount: siteCount, ColluderCount: 1, Cost: cost, CacheDirectory: t.TempDir(),
			})
			require.NoError(t, err)
			screening, err := alliance.NewScreening(CalibrationLowest, ScreeningOptions{NodeCount: 1})
			require.NoError(t, err)
			outcomes, err := screening.ScreenHonestSites(batchCount)
			require.NoError(t, err)
			rejectedCount := 0.0
			for _, outcome := range outcomes {
				require.LessOrEqual(t, float64(outcome.RejectedCount), maxSiteRate*batchCount, "%+v", outcome)
				rejectedCount += float64(outcome.RejectedCount)
			}
			require.LessOrEqual(t, rejectedCount, maxRate*batchCount*float64(len(outcomes)))
		})
	}
}
