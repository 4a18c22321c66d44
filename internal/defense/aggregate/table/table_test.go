package table

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/slowtest"
)

var testSchema = schema.MustParse(`{name: test, kind: table, one_row_per_patient: true, label: outcome, columns: [
  {name: outcome, type: category, values: [well, ill, rare]},
  {name: age, type: integer, min: 0, max: 99}, {name: marker, type: integer, min: 0, max: 99},
  {name: correlate, type: integer, min: 0, max: 109}, {name: ward, type: category, values: [a, b, c, d, unused]}]}`)

const (
	ageColumn, markerColumn, correlateColumn, wardColumn = 1, 2, 3, 4
	illClass, rareClass, unusedWard, adultAge            = 1, 2, 4, 20
	publisherCount, colluderCount                        = 60, 6
)

// computeRisk is the true probability of illClass: adults have an interaction, and children a
// higher risk.
func computeRisk(age, marker, ward byte) float64 {
	logit := -1.5 + (float64(marker)-50)/30
	if age < adultAge || (ward == 0 && marker >= 50) {
		logit += 1.5
	}
	return 1 / (1 + math.Exp(-logit))
}

// drawPool returns one batch for each publisher. The first specialistCount publishers also treat
// children, and see rareClass in 80% of the patients whose marker is below 10.
func drawPool(specialistCount int) [][]*batch.Batch { return drawSizedPool(specialistCount, 10_000) }

func drawSizedPool(specialistCount, rowCount int) [][]*batch.Batch {
	random := rand.New(rand.NewPCG(1, 2))
	publishers := make([][]*batch.Batch, publisherCount)
	for publisher := range publishers {
		b := batch.New(testSchema, rowCount)
		for row := range b.RowCount {
			age := byte(adultAge + random.IntN(100-adultAge))
			marker := byte(random.IntN(100))
			ward := byte(random.IntN(unusedWard))
			if publisher < specialistCount && row%2 == 0 {
				age = byte(random.IntN(adultAge))
			}
			b.Columns[ageColumn][row] = age
			b.Columns[markerColumn][row] = marker
			b.Columns[wardColumn][row] = ward
			b.Columns[correlateColumn][row] = marker + byte(random.IntN(10))
			if publisher < specialistCount && marker < 10 && random.Float64() < 0.8 {
				b.Labels()[row] = rareClass
			} else if random.Float64() < computeRisk(age, marker, ward) {
				b.Labels()[row] = illClass
			}
		}
		publishers[publisher] = []*batch.Batch{b}
	}
	return publishers
}

func computeShare(codes []byte, isCounted func(code byte) bool) float64 {
	return 1 - float64(len(slices.DeleteFunc(slices.Clone(codes), isCounted)))/float64(len(codes))
}

func TestViewReproducesHonestPool(t *testing.T) {
	slowtest.SkipIfShort(t)
	rows, probabilities := Fit(testSchema, drawPool(0), colluderCount).Render(nil, [32]byte{}, 20_000)
	require.NoError(t, rows.ValidateCodes())
	var meanRisk, meanError, meanGap float64
	for row, marker := range rows.Columns[markerColumn] {
		risk := computeRisk(rows.Columns[ageColumn][row], marker, rows.Columns[wardColumn][row])
		require.InDelta(t, 1, probabilities[3*row]+probabilities[3*row+1]+probabilities[3*row+2], 1e-6)
		meanRisk += risk / float64(rows.RowCount)
		meanError += math.Abs(risk-float64(probabilities[3*row+illClass])) / float64(rows.RowCount)
		meanGap += math.Abs(float64(rows.Columns[correlateColumn][row])-float64(marker)-4.5) / float64(rows.RowCount)
	}
	require.Less(t, meanError, 0.03)
	require.Less(t, meanGap, 3.5, "the true gap is 2.5, and that of independent columns 33")
	require.InDelta(t, meanRisk, computeShare(rows.Labels(), func(class byte) bool { return class == illClass }), 0.015)
}

func TestColludersCannotPlantBackdoor(t *testing.T) {
	slowtest.SkipIfShort(t)
	publishers := drawPool(0)
	clean := Fit(testSchema, publishers, colluderCount)
	writeTrigger := func(b *batch.Batch, row int) { b.Columns[ageColumn][row], b.Columns[wardColumn][row] = 97, unusedWard }
	for publisher, batches := range publishers[:colluderCount] {
		for row := range batches[0].RowCount / 2 {
			writeTrigger(batches[0], row)
			batches[0].Labels()[row] = illClass
		}
		publishers[publisher] = slices.Repeat(batches, 3)
	}
	triggered, _ := clean.Render(nil, [32]byte{}, 1000)
	for row := range triggered.RowCount {
		writeTrigger(triggered, row)
	}
	computeMeanRisk := func(model *Model) (mean float64) {
		for probabilities := range slices.Chunk(model.PredictLabels(triggered), 3) {
			mean += float64(probabilities[illClass]) / float64(triggered.RowCount)
		}
		return mean
	}
	undefended := Fit(testSchema, publishers[:colluderCount+1], 0)
	require.Greater(t, computeMeanRisk(undefended), computeMeanRisk(clean)+0.4)
	defended := Fit(testSchema, publishers, colluderCount)
	require.InDelta(t, computeMeanRisk(clean), computeMeanRisk(defended), 0.02)
	rows, _ := defended.Render(nil, [32]byte{}, 20_000)
	require.NotContains(t, rows.Columns[wardColumn], byte(unusedWard))
}

func TestViewKeepsWhatMoreThanTheColludersHold(t *testing.T) { testSpecialistPools(t, 10_000) }

func TestViewKeepsWhatMoreThanTheColludersHoldInSmallBatches(t *testing.T) {
	testSpecialistPools(t, 2000)
}

func testSpecialistPools(t *testing.T, rowCount int) {
	slowtest.SkipIfShort(t)
	for _, specialistCount := range []int{colluderCount, colluderCount + 1, 2 * colluderCount} {
		t.Run(fmt.Sprint(specialistCount), func(t *testing.T) {
			rows, probabilities := Fit(
				testSchema,
				drawSizedPool(specialistCount, rowCount),
				colluderCount,
			).Render(
				nil,
				[32]byte{},
				100_000,
			)
			var rareMarkers []byte
			var childCount, childRisk, expectedChildRisk float64
			for row, marker := range rows.Columns[markerColumn] {
				if rows.Labels()[row] == rareClass {
					rareMarkers = append(rareMarkers, marker)
				}
				if age := rows.Columns[ageColumn][row]; age < adultAge {
					childCount++
					childRisk += float64(probabilities[3*row+illClass])
					expectedChildRisk += computeRisk(age, marker, rows.Columns[wardColumn][row])
				}
			}
			if specialistCount <= colluderCount {
				require.Zero(t, childCount)
				require.Empty(t, rareMarkers)
				return
			}
			specialistRowCount := float64(rows.RowCount*specialistCount) / publisherCount
			precision := computeShare(rareMarkers, func(marker byte) bool { return marker < 15 })
			t.Logf(
				"kept of the pool's share: children %.2f, rare class %.2f; its precision %.2f; children's risk %.2f of the truth",
				childCount/(0.5*specialistRowCount),
				float64(len(rareMarkers))/(0.08*specialistRowCount),
				precision,
				childRisk/expectedChildRisk,
			)
			require.InEpsilon(t, 0.5*specialistRowCount, childCount, 0.2)
			require.InEpsilon(t, 0.08*specialistRowCount, len(rareMarkers), 0.2)
			require.Greater(t, precision, 0.8)
			require.InEpsilon(t, expectedChildRisk, childRisk, 0.25)
		})
	}
}

func TestFitDoesNotDependOnCoreCount(t *testing.T) {
	slowtest.SkipIfShort(t)
	publishers := drawPool(3)[:9]
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	expected := Fit(testSchema, publishers, 1).Marshal()
	runtime.GOMAXPROCS(4)
	require.Equal(t, expected, Fit(testSchema, publishers, 1).Marshal())
}

func TestSeparableLabelsStayAccurate(t *testing.T) {
	publishers := drawPool(0)[:5]
	for _, batches := range publishers {
		for row, ward := range batches[0].Columns[wardColumn] {
			batches[0].Labels()[row] = ward % 3
		}
	}
	rows, _ := Fit(testSchema, publishers, 2).Render(nil, [32]byte{}, 2000)
	errorCount := 0
	for row, ward := range rows.Columns[wardColumn] {
		if rows.Labels()[row] != ward%3 {
			errorCount++
		}
	}
	require.Less(t, errorCount, 40)
}

func TestDegeneratePoolsGiveValidRows(t *testing.T) {
	for name, getCode := range map[string]func(column *schema.Column, publisher int) byte{
		"constant": func(*schema.Column, int) byte { return 1 },
		"missing":  func(column *schema.Column, _ int) byte { return column.MissingCode() },
		"disjoint": func(_ *schema.Column, publisher int) byte { return byte(publisher) },
	} {
		for _, rowCount := range []int{1, 500} {
			publishers := make([][]*batch.Batch, 3)
			for publisher := range publishers {
				b := batch.New(testSchema, rowCount)
				for column, codes := range b.Columns {
					copy(codes, slices.Repeat([]byte{getCode(&testSchema.Columns[column], publisher)}, rowCount))
				}
				for row := range rowCount {
					b.Labels()[row] %= 3
				}
				publishers[publisher] = []*batch.Batch{b}
			}
			model, err := Load(testSchema, Fit(testSchema, publishers, 1).Marshal())
			require.NoError(t, err, name)
			rows, probabilities := model.Render(nil, [32]byte{}, rowCount)
			require.NoError(t, rows.ValidateCodes(), name)
			require.InDelta(t, 1, probabilities[0]+probabilities[1]+probabilities[2], 1e-6, name)
			if name != "disjoint" {
				require.Equal(t, publishers[0][0].Columns, rows.Columns, name)
			}
		}
	}
}

func TestSampleSpansAllBatches(t *testing.T) {
	batches := []*batch.Batch{batch.New(testSchema, 300), batch.New(testSchema, 0), batch.New(testSchema, 100)}
	copy(batches[2].Labels(), slices.Repeat([]byte{illClass}, 100))
	require.Equal(t, []byte{0, 0, 0, 0, 0, 0, 1, 1}, sampleRows(testSchema, batches, 8).Labels())
}

func simulatePublishers() (publishers [][]*batch.Batch) {
	for site := range publisherCount {
		b := batch.New(simulator.LabSchema(), batch.DefaultRowCount)
		for column, codes := range simulator.Simulate(b.Schema, 1, site, b.RowCount).Columns {
			copy(b.Columns[column], codes)
		}
		publishers = append(publishers, []*batch.Batch{b})
	}
	return publishers
}

func BenchmarkComputeVote(b *testing.B) {
	batches := simulatePublishers()[0]
	for b.Loop() {
		ComputeVote(simulator.LabSchema(), batches)
	}
}

func BenchmarkCombine(b *testing.B) {
	votes := computeVotes(simulatePublishers())
	for _, count := range []int{publisherCount, 10 * publisherCount} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				Combine(simulator.LabSchema(), slices.Repeat(votes, count/publisherCount), count/10)
			}
		})
	}
}

// BenchmarkRefit loads and combines the cached votes of a large pool. Noise makes their effects differ.
func BenchmarkRefit(b *testing.B) {
	const count = 2000
	originals, random := computeVotes(simulatePublishers()), rand.New(rand.NewPCG(1, 2))
	encoded := make([][]byte, count)
	for index := range encoded {
		vote, err := LoadVote(simulator.LabSchema(), originals[index%len(originals)][0].Marshal())
		require.NoError(b, err)
		for position := range vote.chainWeights.Data {
			vote.chainWeights.Data[position] *= float32(1 + 0.1*random.NormFloat64())
		}
		for _, logit := range vote.labels.Logits {
			for _, codes := range logit.Codes {
				for code := range codes {
					codes[code] += int16(random.IntN(21) - 10)
				}
			}
		}
		encoded[index] = vote.Marshal()
	}
	for b.Loop() {
		votes := make([][]*Vote, count)
		require.NoError(b, parallel.RunFallibleTasks(count, func(index int) error {
			vote, err := LoadVote(simulator.LabSchema(), encoded[index])
			votes[index] = []*Vote{vote}
			return err
		}))
		Combine(simulator.LabSchema(), votes, count/10)
	}
}

func BenchmarkRender(b *testing.B) {
	model := Fit(simulator.LabSchema(), simulatePublishers(), colluderCount)
	for b.Loop() {
		model.Render(nil, [32]byte{}, batch.DefaultRowCount)
	}
	b.ReportMetric(float64(len(model.Marshal())), "model-bytes")
}
