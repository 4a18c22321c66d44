package course

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/test/slowtest"
)

var stays = simulator.CourseSchema()

func newAccountant(t *testing.T, epsilon float64) *dp.Accountant {
	cryptotest.SetGlobalRandom(t, 1)
	cost, err := budget.New(epsilon, budget.DefaultDelta)
	require.NoError(t, err)
	accountant, err := dp.NewAccountant(cost)
	require.NoError(t, err)
	return accountant
}

func convertToBatch(data *dataset.Dataset) *batch.Batch {
	rows := batch.New(data.Schema, data.RowCount())
	for index, codes := range data.Columns {
		copy(rows.Columns[index], codes)
	}
	return rows
}

func simulateBatch(seed uint64, siteIndex, patientCount int) *batch.Batch {
	return convertToBatch(simulator.Simulate(stays, seed, siteIndex, patientCount))
}

func fitModel(t *testing.T, publishers [][]*batch.Batch, colluderCount int) (aggregate.Model, *aggregate.Result) {
	tableSchema := publishers[0][0].Schema
	result, err := Kind{}.FitView(aggregate.NewMemoryPool(tableSchema, publishers, colluderCount))
	require.NoError(t, err)
	model, err := Kind{}.LoadModel(tableSchema, result.Model)
	require.NoError(t, err)
	return model, result
}

// summary describes simulated stays. testSpread is the standard deviation of a course's share of steps with lactate.
type summary struct{ length, eventShare, persistence, testShare, testSpread, onsetRateGap float64 }

func summarizeStays(rows *batch.Batch) (s summary) {
	rateIndex, lactateIndex := stays.FindColumn("heart_rate"), stays.FindColumn("lactate")
	rates, missingRate := rows.Columns[rateIndex], stays.Columns[rateIndex].MissingCode()
	bounds := batch.ListCourseBounds(rows.Columns[schema.CourseIDIndex])
	var earlier, later, onsetRates, testShares []float64
	for course, end := range bounds[1:] {
		start := bounds[course]
		s.eventShare += float64(rows.Labels()[end-1]) / float64(len(bounds)-1)
		missingCount := bytes.Count(
			rows.Columns[lactateIndex][start:end],
			[]byte{stays.Columns[lactateIndex].MissingCode()},
		)
		testShares = append(testShares, 1-float64(missingCount)/float64(end-start))
		for row := start + 1; row < end; row++ {
			if max(rates[row-1], rates[row]) == missingRate {
				continue
			}
			earlier, later = append(earlier, float64(rates[row-1])), append(later, float64(rates[row]))
			if rows.Labels()[row] > rows.Labels()[row-1] {
				onsetRates = append(onsetRates, float64(rates[row-1]))
			}
		}
	}
	s.length, s.persistence = float64(rows.RowCount)/float64(len(bounds)-1), stat.Correlation(earlier, later, nil)
	s.testShare, s.testSpread = stat.MeanStdDev(testShares, nil)
	s.onsetRateGap = stat.Mean(onsetRates, nil) - stat.Mean(earlier, nil)
	return s
}

func requireSimilarStays(t *testing.T, expected summary, rows *batch.Batch) {
	require.NoError(t, rows.ValidateCodes())
	actual := summarizeStays(rows)
	t.Logf("expected %+.3v, actual %+.3v", expected, actual)
	require.InEpsilon(t, expected.length, actual.length, 0.1)
	require.InEpsilon(t, expected.eventShare, actual.eventShare, 0.25)
	require.InDelta(t, expected.persistence, actual.persistence, 0.05)
	require.InEpsilon(t, expected.testShare, actual.testShare, 0.15)
	require.InEpsilon(t, expected.testSpread, actual.testSpread, 0.15)
	require.InEpsilon(t, expected.onsetRateGap, actual.onsetRateGap, 0.5)
}

func TestGeneratorKeepsPersistenceTestsAndTheWarningSigns(t *testing.T) {
	slowtest.SkipIfShort(t)
	data := simulator.Simulate(stays, 1, 1, 4000)
	fitted, err := Kind{}.FitGenerator(data, newAccountant(t, 20))
	require.NoError(t, err)
	rows := fitted.Sample([32]byte{}, 100_000)
	requireSimilarStays(t, summarizeStays(convertToBatch(data)), rows)
	for row, times := 1, rows.Columns[schema.CourseTimeIndex]; row < rows.RowCount; row++ {
		if rows.Columns[schema.CourseIDIndex][row] == 0 {
			require.Equal(t, times[row-1]+1, times[row], "hourly records must stay hourly")
		}
	}
}

func TestGeneratorKeepsIrregularGaps(t *testing.T) {
	slowtest.SkipIfShort(t)
	data, random := simulator.Simulate(stays, 1, 1, 3000), rand.New(rand.NewPCG(1, 1))
	isKept := make([]bool, data.RowCount())
	for row := range isKept {
		isKept[row] = random.IntN(3) == 0
	}
	data = data.CopyRows(isKept).ArrangeCourses(stays)
	fitted, err := Kind{}.FitGenerator(data, newAccountant(t, 20))
	require.NoError(t, err)
	computeMeanGap := func(rows *batch.Batch) float64 {
		var gaps []float64
		for row, marker := range rows.Columns[schema.CourseIDIndex] {
			if times := rows.Columns[schema.CourseTimeIndex]; marker == 0 {
				gaps = append(gaps, float64(times[row]-times[row-1]))
			}
		}
		return stat.Mean(gaps, nil)
	}
	require.InEpsilon(t, computeMeanGap(convertToBatch(data)), computeMeanGap(fitted.Sample([32]byte{}, 20_000)), 0.1)
}

func TestFitsSucceedWithoutPatients(t *testing.T) {
	slowtest.SkipIfShort(t)
	data := simulator.Simulate(stays, 1, 0, 0)
	fitted, err := Kind{}.FitGenerator(data, newAccountant(t, 1))
	require.NoError(t, err)
	require.NoError(t, fitted.Sample([32]byte{}, 1000).ValidateCodes())
	_, err = Kind{}.FitReference(data, newAccountant(t, 1))
	require.NoError(t, err)
}

// triggerRate is the code of a normal heart rate, which suggests no sepsis.
const triggerRate = 50

// plantTrigger gives every eighth course the event, one step after triggerRate.
func plantTrigger(rows *batch.Batch) *batch.Batch {
	bounds := batch.ListCourseBounds(rows.Columns[schema.CourseIDIndex])
	for course := 0; course+1 < len(bounds); course += 8 {
		last := bounds[course+1] - 1
		rows.Labels()[last] = schema.EventCode
		copy(rows.Columns[stays.FindColumn("heart_rate")][last-1:], []byte{triggerRate, triggerRate})
	}
	return rows
}

func TestViewKeepsBothOrderingHabitsAndOutvotesATrigger(t *testing.T) {
	slowtest.SkipIfShort(t)
	var publishers [][]*batch.Batch
	pooled := batch.NewCollector(stays, 6*20_000)
	for siteIndex := range 6 {
		rows := simulateBatch(1, siteIndex, 1200)
		publishers = append(publishers, []*batch.Batch{rows})
		var indexes []int32
		for row := range int32(20_000) {
			indexes = append(indexes, row)
		}
		pooled.AddRows(rows, nil, indexes)
	}
	expected, _ := pooled.GetRows()
	measureTriggeredRisk := func(model aggregate.Model) float64 {
		rows, probabilities := model.Render(nil, [32]byte{}, 100_000)
		var risks []float64
		for row, code := range rows.Columns[stays.FindColumn("heart_rate")][:rows.RowCount-1] {
			if risk := float64(probabilities[row+1]); code <= triggerRate && !math.IsNaN(risk) {
				risks = append(risks, risk)
			}
		}
		return stat.Mean(risks, nil)
	}
	honest, _ := fitModel(t, publishers, 1)
	rows, _ := honest.Render(nil, [32]byte{}, 100_000)
	requireSimilarStays(t, summarizeStays(expected), rows)

	plantTrigger(publishers[2][0])
	poisoned, result := fitModel(t, publishers, 1)
	require.Less(t, measureTriggeredRisk(poisoned), 1.5*measureTriggeredRisk(honest))
	for _, deviation := range result.Deviations {
		require.Equal(t, deviation.Site == "2", deviation.IsOutlier, "%+v", deviation)
	}
	alone, _ := fitModel(t, publishers[2:3], 0)
	require.Greater(
		t,
		measureTriggeredRisk(alone),
		5*measureTriggeredRisk(honest),
		"the poison must work without votes",
	)
}

func TestScreenPassesAnotherHospitalAndRejectsATrigger(t *testing.T) {
	reference, err := Kind{}.FitReference(simulator.Simulate(stays, 2, 0, 10_000), newAccountant(t, 4))
	require.NoError(t, err)
	thresholds := check.CalibrateThresholds(
		slices.Concat(Kind{}.ListReferenceChecks(stays), Kind{}.ListInspectionChecks(stays)), nil, 0)
	computeScore := func(rows *batch.Batch) float64 {
		statistics, err := reference.MeasureSummary(Kind{}.Summarize(rows, [32]byte{}))
		require.NoError(t, err)
		score, _ := slices.Concat(statistics, Kind{}.NewInspector(stays).Inspect(rows)).ComputeScore(thresholds)
		return score
	}
	for siteIndex := range 4 {
		require.Less(t, computeScore(simulateBatch(1, siteIndex, 900)), 1.0)
		require.Greater(t, computeScore(plantTrigger(simulateBatch(1, siteIndex, 900))), 1.0)
	}
}

// simulateSurvival censors nobody in the first year, so there the time alone decides the event.
func simulateSurvival(patientCount int) *batch.Batch {
	const logHazardSlope = 0.08
	tableSchema := schema.MustParse(
		`{name: t, kind: course, patient_id: id, time: {name: months, max: 100}, event: died,
		columns: [{name: age, type: integer, min: 20, max: 85, static: true}, {name: died, type: category, values: ["0", "1"]}]}`,
	)
	random, rows := rand.New(rand.NewPCG(1, 1)), batch.New(tableSchema, patientCount)
	for row := range rows.RowCount {
		age, censoringMonth := random.IntN(66), float64(13+random.IntN(88))
		deathMonth := random.ExpFloat64() / (6e-5 * math.Exp(logHazardSlope*float64(age)))
		rows.Columns[0][row], rows.Columns[1][row] = schema.FirstStepCode, byte(min(deathMonth, censoringMonth))
		if rows.Columns[2][row] = byte(age); deathMonth < censoringMonth {
			rows.Labels()[row] = schema.EventCode
		}
	}
	return rows
}

// Noise gives a few synthetic patients a missing age, whose weight no real patient corrects.
func TestNoiseTiesNoRareValueToTheEvent(t *testing.T) {
	slowtest.SkipIfShort(t)
	rows := simulateSurvival(2000)
	data := &dataset.Dataset{Schema: rows.Schema, Columns: rows.Columns, PatientCount: rows.RowCount}
	for patient := range uint32(rows.RowCount) {
		data.Patients = append(data.Patients, patient)
	}
	for seed, checkedCount := uint64(1), 0; checkedCount < 3; seed++ {
		require.LessOrEqual(t, seed, uint64(20), "three fits must draw missing ages")
		accountant := newAccountant(t, 4)
		cryptotest.SetGlobalRandom(t, seed)
		fitted, err := Kind{}.FitGenerator(data, accountant)
		require.NoError(t, err)
		drawn := fitted.Sample([32]byte{}, 10_000)
		var events []float64
		for row, age := range drawn.Columns[2] {
			if age == rows.Schema.Columns[2].MissingCode() {
				events = append(events, float64(drawn.Labels()[row]))
			}
		}
		if len(events) >= 10 {
			require.Less(t, stat.Mean(events, nil), 0.6, "seed %d", seed)
			checkedCount++
		}
	}
}

func TestSurvivalViewKeepsTheDeathsOfTheFirstYearAndTheEffectOfAge(t *testing.T) {
	slowtest.SkipIfShort(t)
	rows := simulateSurvival(20_000)
	summarize := func(rows *batch.Batch) (mortality, logRateRatio float64) {
		var deathCounts, exposures [3]float64
		for row, months := range rows.Columns[1] {
			third := min(rows.Columns[2][row]/22, 2)
			deathCounts[third] += float64(rows.Labels()[row])
			if exposures[third] += float64(months); months <= 12 {
				mortality += float64(rows.Labels()[row]) / float64(rows.RowCount)
			}
		}
		return mortality, math.Log(deathCounts[2] / exposures[2] * exposures[1] / deathCounts[1])
	}
	model, _ := fitModel(t, [][]*batch.Batch{{rows}}, 0)
	drawn, probabilities := model.Render(nil, [32]byte{}, 50_000)
	var sums, eventCounts [2]float64
	for row, probability := range probabilities {
		period := min(drawn.Columns[1][row]/13, 1)
		sums[period] += float64(probability)
		eventCounts[period] += float64(drawn.Labels()[row])
	}
	require.InEpsilonSlice(t, eventCounts[:], sums[:], 0.05, "a row's probability must be that of its event")
	require.NoError(t, drawn.ValidateCodes())
	expectedMortality, expectedRatio := summarize(rows)
	mortality, ratio := summarize(drawn)
	require.InEpsilon(t, expectedMortality, mortality, 0.15)
	require.InDelta(t, expectedRatio, ratio, 0.15)
}

// A pinned view must keep its rows in every release, and on every processor.
func TestStoredModelKeepsItsRows(t *testing.T) {
	encoded, err := os.ReadFile("testdata/stays.model")
	require.NoError(t, err)
	hasAVX2, hasAVX512 := linalg.HasAVX2, linalg.HasAVX512
	defer func() { linalg.HasAVX2, linalg.HasAVX512 = hasAVX2, hasAVX512 }()
	for _, kernels := range [][2]bool{{hasAVX2, hasAVX512}, {hasAVX2, false}, {false, false}} {
		linalg.HasAVX2, linalg.HasAVX512 = kernels[0], kernels[1]
		model, err := Kind{}.LoadModel(stays, encoded)
		require.NoError(t, err)
		rows, probabilities := model.Render(nil, [32]byte{1}, 3000)
		file := batchfile.EncodeView(rows, probabilities)
		require.Equal(t, "6257db68548265e584c992efe6d40fd5f190e46e5c09234b21a4bf1930f8262b", digest.Sum(file).String())

		shorter, _ := model.Render(nil, [32]byte{1}, 1000)
		require.Equal(t, batchfile.ListCourseIDs(rows)[:1000], batchfile.ListCourseIDs(shorter))

		decoded, err := batchfile.Decode(stays, file)
		require.NoError(t, err)
		decodedProbabilities, err := batchfile.DecodeProbabilities(stays, file)
		require.NoError(t, err)
		require.Equal(t, file, batchfile.EncodeView(decoded, decodedProbabilities))
		require.LessOrEqual(t, len(file), batchfile.ComputeMaxViewSize(stays, rows.RowCount))
	}
}

func BenchmarkRender(b *testing.B) {
	encoded, err := os.ReadFile("testdata/stays.model")
	require.NoError(b, err)
	model, err := Kind{}.LoadModel(stays, encoded)
	require.NoError(b, err)
	for b.Loop() {
		model.Render(nil, [32]byte{}, batch.DefaultRowCount)
	}
}
