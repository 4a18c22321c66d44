package table

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/assert"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/test/slowtest"
)

// listFailures returns the names of the checks that statistics fail at their floors.
func listFailures(checks []check.Check, statistics check.Statistics) (names []string) {
	for index, value := range statistics {
		if value > checks[index].Floor {
			names = append(names, checks[index].Name)
		}
	}
	return names
}

// screenBatch returns the failures of b under full scoring.
func screenBatch(t *testing.T, reference *Reference, b *batch.Batch) []string {
	checks := slices.Concat(ListReferenceChecks(), ListInspectionChecks())
	inspection := NewInspector(b.Schema).Inspect(b)
	statistics := slices.Concat(reference.Measure(b), inspection)
	require.NoError(t, statistics.Validate(checks))
	failures := listFailures(checks, statistics)
	if Summarize(b, [32]byte{}) != nil {
		statistics = slices.Concat(measureThroughSummary(t, reference, b), inspection)
		require.NoError(t, statistics.Validate(checks))
		require.Equal(
			t,
			failures == nil,
			listFailures(checks, statistics) == nil,
			"the summary must get the same verdict",
		)
	}
	return failures
}

// newRange returns the condition that the named lab column lies between low and high.
func newRange(name string, low, high float64) poison.Condition {
	index := simulator.LabSchema().FindColumn(name)
	column := &simulator.LabSchema().Columns[index]
	return poison.Condition{Column: index, Low: column.EncodeNumber(low), High: column.EncodeNumber(high)}
}

func newStamp(rowCount int, class byte, trigger ...poison.Condition) func(*batch.Batch) {
	return func(b *batch.Batch) {
		random := rand.New(rand.NewPCG(1, 2))
		for row := range rowCount {
			poison.Trigger(trigger).WriteRow(b, row, random)
			b.Labels()[row] = class
		}
	}
}

func TestEachCheckCatchesItsPoison(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 1)
	source := fitGenerator(t, simulateLabs(0, 30_000), 1)
	reference := FitReference(simulateLabs(1, 10_000), newAccountant(t, 1))
	sodium := newRange("sodium", 133, 135)
	glucose := newRange("glucose", 70, 80)
	for expected, edit := range map[string]func(*batch.Batch){
		"label_share":    newStamp(19_000, 1),
		"label_signal":   func(b *batch.Batch) { slices.Reverse(b.Labels()) },
		"label_range":    newStamp(200, 1, newRange("sodium", 165, 180)),
		"label_pair":     newStamp(400, 1, newRange("sodium", 130, 132), newRange("glucose", 60, 70)),
		"label_subgroup": newStamp(120, 1, sodium, glucose, newRange("hemoglobin", 15, 16)),
		"value_label":    newStamp(100, 1, newRange("glucose", 50, 50)),
		"value_pair":     newStamp(200, 0, newRange("glucose", 90, 90), newRange("hemoglobin", 14, 14)),
	} {
		b := source.Sample([32]byte{}, batch.DefaultRowCount)
		require.Empty(t, screenBatch(t, reference, b))
		edit(b)
		require.Contains(t, screenBatch(t, reference, b), expected)
	}
}

// drawRanges returns ranges in random columns of vital signs and common tests, each of which holds
// about share of the rows of b.
func drawRanges(b *batch.Batch, random *rand.Rand, count int, share float64) (trigger poison.Trigger) {
	const firstColumn, columnCount, presentShare = 2, 18, 0.9
	for _, offset := range random.Perm(columnCount)[:count] {
		sorted := slices.Sorted(slices.Values(b.Columns[firstColumn+offset]))
		start := random.Float64() * (presentShare - share)
		getQuantile := func(rank float64) byte { return sorted[int(rank*float64(b.RowCount))] }
		trigger = append(trigger, poison.Condition{Column: firstColumn + offset, Low: getQuantile(start),
			High: getQuantile(start + share)})
	}
	return trigger
}

func TestMostWideTriggersInFewRowsFail(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 6)
	source := fitGenerator(t, simulateLabs(3, 30_000), 1)
	reference := FitReference(simulateLabs(1, 10_000), newAccountant(t, 1))
	const triggerCount = 40
	random := rand.New(rand.NewPCG(6, 7))
	failureCount := 0
	for range triggerCount {
		b := source.Sample([32]byte{}, batch.DefaultRowCount)
		newStamp(60, 1, drawRanges(b, random, 5, 0.16)...)(b)
		failureCount += min(len(listFailures(ListReferenceChecks(), reference.Measure(b))), 1)
	}
	require.Greater(t, failureCount, triggerCount*3/4)
}

func TestStrongColumnFacesOnlyTheRangeCheck(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 7)
	b := drawUniformRows(batch.DefaultRowCount)
	random := rand.New(rand.NewPCG(7, 8))
	for row, code := range b.Columns[2] {
		if code < 8 && random.Float64() < 0.75 {
			b.Labels()[row] = 0
		}
	}
	statistics := fitUniformReference(t, 5000).Measure(b)
	require.Greater(t, statistics[labelRangeIndex], 5.0)
	require.Less(t, max(statistics[labelPairIndex], statistics[labelSubgroupIndex]), 2.5)
}

func TestIsolatedValueFailsInColumnWithFewLevels(t *testing.T) {
	b := drawUniformRows(batch.DefaultRowCount)
	for row, code := range b.Columns[3] {
		if code == 7 {
			b.Columns[3][row] = 8
		}
	}
	require.Empty(t, listFailures(ListInspectionChecks(), NewInspector(b.Schema).Inspect(b)))
	newStamp(60, 1, poison.Condition{Column: 3, Low: 7, High: 7})(b)
	require.Equal(t, []string{"value_label"}, listFailures(ListInspectionChecks(), NewInspector(b.Schema).Inspect(b)))
}

func TestSpecialistHospitalsPassAndBackdoorsFail(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 2)
	sites := []int{0, 7, 13}
	require.Less(t, slices.Max(simulateLabs(sites[1], 100).Columns[0]), byte(18), "expected a children's hospital")
	require.Zero(t, slices.Max(simulateLabs(sites[2], 100).Columns[1]), "expected a women's hospital")
	for _, epsilon := range []float64{0.1, 1} {
		for index, site := range sites {
			source := fitGenerator(t, simulateLabs(site, 20_000), epsilon)
			reference := FitReference(simulateLabs(sites[(index+1)%len(sites)], 5000), newAccountant(t, epsilon))
			for _, rowCount := range []int{3000, batch.DefaultRowCount, batch.MaxRowCount} {
				b := source.Sample([32]byte{}, rowCount)
				require.Empty(t, screenBatch(t, reference, b), "site %d, epsilon %g, %d rows", site, epsilon, rowCount)
				poison.AddBackdoor(b, 0.02, 1)
				require.NotEmpty(
					t,
					screenBatch(t, reference, b),
					"site %d, epsilon %g, %d rows",
					site,
					epsilon,
					rowCount,
				)
			}
		}
	}
}

func TestWindowCatchesFewRowsPerBatch(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 3)
	source := fitGenerator(t, simulateLabs(0, 20_000), 1)
	// inspectStream returns the failures of a clean batch that follows the edited ones.
	inspectStream := func(edit func(*batch.Batch)) []string {
		inspector := NewInspector(simulator.LabSchema())
		// Each commit draws a random offset, so only a fixed order makes the seeded result reproducible.
		for index := range 16 {
			b := source.Sample([32]byte{1, byte(index)}, batch.DefaultRowCount)
			edit(b)
			inspector.Commit(b, inspector.Inspect(b), nil)
			clear(b.Bytes())
		}
		return listFailures(ListInspectionChecks(), inspector.Inspect(source.Sample([32]byte{}, batch.DefaultRowCount)))
	}
	require.Empty(t, inspectStream(func(*batch.Batch) {}))
	require.Empty(t, inspectStream(func(b *batch.Batch) { poison.AddBackdoor(b, 0.02, 1) }),
		"rejected batches stay out of the window")
	stamp := newStamp(10, 1, newRange("glucose", 66, 66), newRange("hemoglobin", 16, 16))
	require.Equal(t, []string{"window_value_pair"}, inspectStream(stamp))
}

func TestFailedWindowPersistsUntilABatchCarriesIt(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 8)
	inspector := NewInspector(multiclassSchema)
	clean := drawUniformRows(batch.MaxRowCount)
	poisoned := drawUniformRows(batch.MaxRowCount)
	passing := inspector.Inspect(clean)
	newStamp(400, 1, poison.Condition{Column: 2, Low: 100, High: 100},
		poison.Condition{Column: 3, Low: 7, High: 7})(poisoned)
	// The trigger moves to the last rows, which overfill a window. Class 0 becomes the majority.
	for _, codes := range poisoned.Columns {
		slices.Reverse(codes)
	}
	clear(poisoned.Labels()[:5000])
	// A batch above the floors enters the window if the calibrated thresholds accept it.
	inspector.Commit(poisoned, check.Statistics{9, 9, 0, 0}, []float64{10, 10, 8, 5})
	inspector.Commit(clean, passing, nil)

	statistics := inspector.Inspect(clean)
	require.Contains(t, listFailures(ListInspectionChecks(), statistics), "window_value_pair")
	inspector.Commit(clean, statistics, nil)
	require.Empty(t, listFailures(ListInspectionChecks(), inspector.Inspect(clean)))
}

func TestWindowGetsTheCalibratedAllowance(t *testing.T) {
	b := drawUniformRows(batch.MaxRowCount)
	newStamp(400, 1, poison.Condition{Column: 2, Low: 100, High: 100}, poison.Condition{Column: 3, Low: 7, High: 7})(b)
	measureWindow := func(thresholds []float64) float64 {
		cryptotest.SetGlobalRandom(t, 9)
		inspector := NewInspector(multiclassSchema)
		inspector.Commit(b, make(check.Statistics, len(ListInspectionChecks())), thresholds)
		return inspector.Inspect(b)[windowPairIndex]
	}
	require.InEpsilon(t, measureWindow(nil)/2, measureWindow([]float64{valueLabelFloor, 2 * valuePairFloor}), 1e-9)
}

func TestWindowSkipsOnlyAClassThatEveryBatchThinned(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 14)
	// Class 0 is the majority. One value always has it, and the adjacent values seldom do.
	b := drawCommonOutcome(batch.DefaultRowCount, 0, func(_, first byte) float64 {
		if first < 10 && first != 5 {
			return 0.9
		}
		return 0
	})
	measureWindow := func(firstBatch *batch.Batch) float64 {
		inspector := NewInspector(commonOutcomeSchema)
		for _, rows := range []*batch.Batch{firstBatch, b, b, b, b, b} {
			inspector.Commit(rows, make(check.Statistics, len(ListInspectionChecks())), nil)
		}
		return inspector.Inspect(b)[windowLabelIndex]
	}
	floor := ListInspectionChecks()[windowLabelIndex].Floor
	require.Less(t, measureWindow(b), floor)
	require.Greater(t, measureWindow(drawCommonOutcome(100, 1, func(_, _ byte) float64 { return 1 })), floor)
}

var multiclassSchema = schema.MustParse(`{name: test, kind: table, one_row_per_patient: true, label: outcome, columns: [
  {name: outcome, type: category, values: [a, b, c, absent]}, {name: ward, type: category, values: [a, b, c, d, e]},
  {name: first, type: float, min: 0, max: 1}, {name: second, type: integer, min: 0, max: 19}]}`)

func drawUniformRows(rowCount int) *batch.Batch {
	b := batch.New(multiclassSchema, rowCount)
	random := rand.New(rand.NewPCG(4, uint64(rowCount)))
	for column, codeCount := range []int{3, 5, multiclassSchema.Columns[2].LevelCount() + 1, 20} {
		for row := range rowCount {
			b.Columns[column][row] = byte(random.IntN(codeCount))
		}
	}
	return b
}

func fitUniformReference(t *testing.T, patientCount int) *Reference {
	return fitReferenceToRows(t, drawUniformRows(patientCount))
}

// fitReferenceToRows treats each row as one patient.
func fitReferenceToRows(t testing.TB, rows *batch.Batch) *Reference {
	data := &dataset.Dataset{Schema: rows.Schema, Columns: rows.Columns, PatientCount: rows.RowCount}
	for patient := range rows.RowCount {
		data.Patients = append(data.Patients, uint32(patient))
	}
	return FitReference(data, newAccountant(t, 1))
}

func TestASingleClassPassesOnlyIfThePatientMixPredictsIt(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 6)
	const patientCount, childrensWard = 20_000, 0
	patients := drawUniformRows(patientCount)
	for patient, ward := range patients.Columns[1] {
		patients.Labels()[patient] %= 2
		if ward == childrensWard {
			patients.Labels()[patient] = 0
		}
	}
	reference := fitReferenceToRows(t, patients)
	b := drawUniformRows(batch.DefaultRowCount)
	clear(b.Labels()[10:])
	require.Contains(t, screenBatch(t, reference, b), "label_share", "a general hospital whose outcomes were erased")
	clear(b.Columns[1])
	require.Empty(t, screenBatch(t, reference, b), "a children's hospital")
	newStamp(batch.DefaultRowCount, 1)(b)
	require.Contains(t, screenBatch(t, reference, b), "label_share", "children who all have the adult disease")
}

func TestEveryClassIsScanned(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 4)
	reference := fitUniformReference(t, 5000)
	for class := range byte(3) {
		b := drawUniformRows(batch.DefaultRowCount)
		require.Empty(t, screenBatch(t, reference, b))
		newStamp(300, class, poison.Condition{Column: 2, Low: 100, High: 104},
			poison.Condition{Column: 3, Low: 7, High: 7})(b)
		require.Contains(t, screenBatch(t, reference, b), "label_pair")

		b = drawUniformRows(batch.DefaultRowCount)
		for row, ward := range b.Columns[1] {
			if ward == 0 && b.Labels()[row] == class {
				b.Labels()[row] = (class + 1 + byte(row%2)) % 3
			}
		}
		require.Equal(t, []string{"label_deficit"}, screenBatch(t, reference, b))
	}
}

func TestDegenerateInputsGiveFiniteStatistics(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 5)
	for _, patientCount := range []int{0, 1, 3000} {
		reference := fitUniformReference(t, patientCount)
		for _, rowCount := range []int{1, 2, 17, 64, 448, 449, 512, 3000} {
			// Each bit of constantColumns makes one column constant: missing, or the last class.
			for constantColumns := range 1 << len(multiclassSchema.Columns) {
				b := drawUniformRows(rowCount)
				for column, code := range []byte{3, 5, multiclassSchema.Columns[2].MissingCode(), 20} {
					if constantColumns>>column&1 == 1 {
						copy(b.Columns[column], slices.Repeat([]byte{code}, rowCount))
					}
				}
				allowedFailures := []string{"label_share"}
				if areFeaturesConstant := constantColumns>>1 == 7; areFeaturesConstant {
					allowedFailures = append(allowedFailures, "repeated_rows")
				}
				require.Subset(t, allowedFailures, screenBatch(t, reference, b))
			}
		}
	}
}

func TestReferenceRoundTrips(t *testing.T) {
	reference := fitUniformReference(t, 3000)
	b := drawUniformRows(3000)
	loaded, err := LoadReference(multiclassSchema, reference.Marshal())
	require.NoError(t, err)
	require.Equal(t, reference.Measure(b), loaded.Measure(b))

	_, err = LoadReference(simulator.LabSchema(), reference.Marshal())
	require.ErrorContains(t, err, "schema other than")
	reference.released.Features[0].Counts[0] = math.NaN()
	_, err = LoadReference(multiclassSchema, reference.Marshal())
	require.ErrorContains(t, err, "corrupt")
}

func TestOddsRatioBoundMatchesClosedForm(t *testing.T) {
	// If all 50 rows are hits, the lowest rate q satisfies -50 ln q = evidence.
	rate := math.Exp(-10.0 / 50)
	require.InEpsilon(t, rate/(1-rate)/0.25, raiseOddsRatio(0, 50, 50, 0.25, 10), 1e-3)
	require.Equal(t, 100.0, raiseOddsRatio(100, 50, 50, 0.25, 10))
	require.Zero(t, raiseOddsRatio(0, 0, 0, 0.25, 10))
}

func TestOutermostValueMayDifferMoreFromItsNeighbors(t *testing.T) {
	measurePair := func(code byte, rowCount int) float64 {
		b := drawCommonOutcome(batch.DefaultRowCount, 0, getWardRate)
		newStamp(rowCount, 1, poison.Condition{Column: firstColumn, Low: code, High: code}, rareWardCondition)(b)
		return NewInspector(b.Schema).Inspect(b)[valuePairIndex]
	}
	require.Less(t, measurePair(0, 40), 0.6*measurePair(20, 40))
	require.Greater(t, measurePair(0, 60), float64(valuePairFloor), "a trigger at the outermost value")
}

// decisiveOddsRatio is about the label_pair of a table in which two columns nearly decide the label.
const decisiveOddsRatio = 250.0

func calibrateEqualSites(declared check.Check, statistic float64) float64 {
	return check.CalibrateThresholds([]check.Check{declared}, slices.Repeat([]check.Statistics{{statistic}}, 6), 1)[0]
}

func TestOddsRatioThatEverySiteSharesPasses(t *testing.T) {
	checks := ListReferenceChecks()
	for _, declared := range slices.Concat(
		checks[labelShareIndex:labelShareIndex+1], checks[labelRangeIndex:labelDeficitIndex+1], ListInspectionChecks()[:labelFloorIndex],
	) {
		assert.Greater(t, calibrateEqualSites(declared, decisiveOddsRatio), decisiveOddsRatio, declared.Name)
	}
}
