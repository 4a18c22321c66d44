package chain

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/schema"
)

func loadStoredSampler(t *testing.T) (s *Sampler, encoded []byte) {
	encoded, err := os.ReadFile("testdata/test.sampler")
	require.NoError(t, err)
	require.NoError(t, codec.Unmarshal(encoded, &s))
	require.NoError(t, s.Validate(testSchema, OrderColumns(testSchema)))
	return s, encoded
}

// Pinned views and retried releases depend on these bytes. If this fails, add a format; do not edit the digest.
func TestStoredSamplerDrawsTheSameBytesConcurrently(t *testing.T) {
	s, _ := loadStoredSampler(t)
	parallel.RunTasks(4, func(int) {
		actual := sha256.Sum256(bytes.Join(sampleColumns(s, testSchema, 45_001), nil))
		assert.Equal(t, "7c76a3d16a87ce80fa66deb15855eade750e71e9c399714f3c01adddce3e4ae4", fmt.Sprintf("%x", actual))
	})
}

func TestCorruptSamplerIsRefusedOrDrawsValidCodes(t *testing.T) {
	_, encoded := loadStoredSampler(t)
	random := rand.New(rand.NewPCG(1, 1))
	validCount := 0
	for range 2000 {
		corrupt := bytes.Clone(encoded)
		corrupt[random.IntN(len(corrupt))] ^= 1 << random.IntN(8)
		s := &Sampler{}
		if codec.Unmarshal(corrupt, s) == nil && s.Validate(testSchema, OrderColumns(testSchema)) == nil {
			validCount++
			rows := batch.New(testSchema, 300)
			s.Sample([32]byte{}, rows.Columns)
			require.NoError(t, rows.ValidateCodes())
		}
	}
	require.Greater(t, validCount, 100)
}

func TestValidateRefusesMismatchedSteps(t *testing.T) {
	for name, corrupt := range map[string]func(steps []Step){
		"column":          func(steps []Step) { steps[0].Column = steps[1].Column },
		"level":           func(steps []Step) { steps[0].Levels[0] = 5 },
		"groups":          func(steps []Step) { steps[0].RestThresholds = make([]int32, 5) },
		"functions":       func(steps []Step) { steps[0].Values = nil },
		"weights":         func(steps []Step) { steps[0].Values[0].Blocks = []Block{{Terms: []Term{0}}} },
		"empty block":     func(steps []Step) { steps[1].Values[0].Blocks = []Block{{}} },
		"features":        func(steps []Step) { steps[0].Features[0] = nil },
		"cut points":      func(steps []Step) { steps[2].CutPoints[0] = math.MaxInt16 },
		"missing outcome": func(steps []Step) { steps[5].Missing = &Function{} },
	} {
		s, _ := loadStoredSampler(t)
		corrupt(s.Steps)
		require.Error(t, s.Validate(testSchema, OrderColumns(testSchema)), name)
	}
}

func TestExtremeWeightsDrawValidCodes(t *testing.T) {
	layout := newTestLayout(drawRows(1000, 0, 0))
	for _, magnitude := range []float32{3, 100, 1e9} {
		weights := drawWeights(layout, magnitude)
		for _, s := range []*Sampler{layout.Compile(weights), layout.Calibrate(weights)} {
			require.NoError(t, s.Validate(testSchema, OrderColumns(testSchema)))
			rows := batch.New(testSchema, 5000)
			s.Sample([32]byte{}, rows.Columns)
			require.NoError(t, rows.ValidateCodes())
		}
	}
}

// Logarithms differ between processors by about 1e-12 of these units.
func TestNoQuantileIsNearARoundingBoundary(t *testing.T) {
	for index := range noiseCount {
		rank := (float64(index) + 0.5) / noiseCount
		for _, quantile := range []float64{computeLogit(rank), computeGumbelQuantile(rank)} {
			_, fraction := math.Modf(math.Abs(quantile * noiseUnit))
			require.Greater(t, math.Abs(fraction-0.5), 1e-7)
		}
	}
}

// Rows share their random offsets, which must neither correlate them nor change the variance of a count.
func TestRowsAreUncorrelated(t *testing.T) {
	const batchCount, rowCount = 2000, 1024
	s, _ := loadStoredSampler(t)
	counts := make([]float64, batchCount)
	var values []float64
	for index := range counts {
		rows := batch.New(testSchema, rowCount)
		s.Sample([32]byte{byte(index), byte(index >> 8)}, rows.Columns)
		counts[index] = float64(bytes.Count(rows.Columns[wardColumn], []byte{0}))
		for _, age := range rows.Columns[ageColumn][:128] {
			values = append(values, float64(age))
		}
	}
	mean, variance := stat.MeanVariance(counts, nil)
	require.InEpsilon(t, mean*(1-mean/rowCount), variance, 0.12)
	for _, lag := range []int{1, 2, 8, groupRowCount} {
		require.InDelta(t, 0, stat.Correlation(values[lag:], values[:len(values)-lag], nil), 0.015, "lag %d", lag)
	}
}

// Blocks and byte features must not change a node by more than the rounding of its weights, however large they are.
func TestCompiledNodesEqualTheirWeightedSums(t *testing.T) {
	columns := drawRows(groupRowCount, 0, 0)
	layout := newTestLayout(columns)
	for _, magnitude := range []float32{0.1, 1, 2} {
		weights := drawWeights(layout, magnitude)
		s := layout.Compile(weights)
		s.preparePrograms()
		group := s.newRowGroup(nil)
		features := [groupRowCount][]float32{}
		for index, column := range layout.Columns {
			p := &s.programs[index]
			start, end := column.getValueNodes()
			for node := start; node < end; node++ {
				unit := float64(outputUnit)
				if layout.Nodes[node].Kind == NodeScale {
					unit *= math.Log2E
				}
				for row, output := range p.nodes[node-start].computeOutputs(group, &group.outputs[0]) {
					expected, tolerance := float64(weights.Row(0)[node])*InterceptFeature, 0.005
					for feature, value := range features[row] {
						expected += float64(value * weights.Row(1 + feature)[node])
						tolerance += math.Abs(float64(value)) / (2 * weightUnit)
					}
					require.InDelta(t, expected, float64(output)/unit, tolerance, "node %d", node)
				}
			}
			p.loadCodes(group, columns[column.Index])
			for row, code := range columns[column.Index] {
				features[row] = append(features[row], column.Features.Row(int(code))...)
			}
		}
	}
}

func TestFeatureWiderThanAByteIsRoundedToEvenSteps(t *testing.T) {
	column := newColumn(testSchema, ageColumn, append(slices.Repeat([]float64{0.001}, 100), 0.9), 1e-4, maxGroupCount)
	feature := column.quantizeFeature(0)
	require.EqualValues(t, 2, feature.stride)
	for code, value := range feature.values {
		require.InDelta(t, column.Features.Row(code)[0]*FeatureUnit, (int32(value)-feature.zero)*feature.stride, 1)
	}
}

func TestScaleIsAPowerOfTwo(t *testing.T) {
	for logScale := minScaleOutput; logScale <= maxScaleOutput; logScale++ {
		require.InEpsilon(t, math.Exp2(scaleBits+float64(logScale)/outputUnit), computeScale(int16(logScale)), 0.003)
	}
}

func TestSelectedKernelsEqualThePortableOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		shift := random.IntN(6)
		drawValues := func(values []int16) {
			for index := range values {
				values[index] = int16(random.Uint32()) >> shift
			}
		}
		inputs := make([]vector, 5)
		for index := range inputs {
			drawValues(inputs[index][:])
		}
		function := Function{Intercept: int16(random.Uint32()), Blocks: make([]Block, random.IntN(4))}
		for index := range function.Blocks {
			block := &function.Blocks[index]
			block.Bias = int16(random.Uint32())
			for range 1 + random.IntN(4) {
				block.Terms = append(block.Terms, Term(random.IntN(len(inputs)<<16)))
			}
		}
		var expected, actual vector
		node := newNodeProgram(function)
		sumBlocksPortable(&expected, inputs, node.terms, node.intercept)
		sumBlocks(&actual, inputs, node.terms, node.intercept)
		require.Equal(t, expected, actual)

		expectedScores, actualScores := inputs[0], inputs[0]
		keepBestChoicePortable(&expected, &expectedScores, &inputs[1], &inputs[2], 9)
		keepBestChoice(&actual, &actualScores, &inputs[1], &inputs[2], 9)
		require.Equal(t, [2]vector{expected, expectedScores}, [2]vector{actual, actualScores})

		drawCellsPortable(&expected, (*[numberNodeCount]vector)(inputs), &inputs[3], &inputs[4])
		drawCells(&actual, (*[numberNodeCount]vector)(inputs), &inputs[3], &inputs[4])
		require.Equal(t, expected, actual)

		step := Step{CutPoints: make([]int16, 254)}
		drawValues(step.CutPoints)
		slices.Sort(step.CutPoints)
		p := newProgram(&step, 0)
		for code := range p.featureTables[0] {
			drawValues(p.featureTables[0][code][:pairsPerLookup])
		}
		var codes [2][groupRowCount]byte
		var pairs [2][pairsPerLookup]vector
		lookUpFeaturesPortable(&codes[0], &pairs[0], &actual, p.cellCodes, &p.featureTables[0])
		lookUpFeatures(&codes[1], &pairs[1], &actual, p.cellCodes, &p.featureTables[0])
		require.Equal(t, codes[0], codes[1])
		require.Equal(t, pairs[0], pairs[1])
		for row, cell := range actual {
			level, _ := slices.BinarySearch(step.CutPoints, cell-cellCount/2+1)
			if cell == missingCell {
				level = len(step.CutPoints) + 1
			}
			require.EqualValues(t, level, codes[1][row])
		}
	}
}

func BenchmarkSample(b *testing.B) {
	for _, shape := range []struct {
		name, column string
		columnCount  int
	}{
		{"numbers", "type: integer, min: 0, max: 254", 4},
		{"numbers", "type: integer, min: 0, max: 254", schema.MaxColumnCount - 1},
		{"categories", "type: category, values: [a, b, c, d, e, f, g, h]", 40},
	} {
		text := "{name: t, kind: table, one_row_per_patient: true, label: y, columns: [{name: y, type: category, values: [a, b]}"
		for index := range shape.columnCount {
			text += fmt.Sprintf(", {name: c%d, %s}", index, shape.column)
		}
		tableSchema, shares := schema.MustParse(text+"]}"), [][]float64{{0.5, 0.5, 0}}
		for _, column := range tableSchema.Columns[1:] {
			codeCount := column.LevelCount() + 1
			shares = append(shares, slices.Repeat([]float64{1 / float64(codeCount)}, codeCount))
		}
		layout := NewLayout(tableSchema, OrderColumns(tableSchema), shares, 1e-4)
		s := layout.Compile(drawWeights(layout, 0.05))
		for _, rowCount := range []int{100, batch.DefaultRowCount, 200_000} {
			b.Run(fmt.Sprintf("%s=%d/rows=%d", shape.name, shape.columnCount, rowCount), func(b *testing.B) {
				columns := sampleColumns(s, tableSchema, rowCount)
				for b.Loop() {
					s.Sample([32]byte{}, columns)
				}
			})
		}
	}
}
