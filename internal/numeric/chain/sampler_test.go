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
		assert.Equal(t, "7177b9fb8f0a54b17c8a0228e477c26f327a421f9c9e036f6adfe3f342c5efdd", fmt.Sprintf("%x", actual))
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
		"weights":         func(steps []Step) { steps[0].Values[0].Weights = make([]int16, 2) },
		"features":        func(steps []Step) { steps[0].Features[0] = nil },
		"cut points":      func(steps []Step) { steps[2].CutPoints[0] = math.MaxInt32 },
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

func TestSelectedDrawerEqualsTheProgram(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	drawValues := func(count, shift int) []int16 {
		values := make([]int16, count)
		for index := range values {
			values[index] = int16(random.Uint32()) >> shift * int16(random.IntN(2))
		}
		return values
	}
	for trial := range 500 {
		firstPair, levelCount, shift := random.IntN(8), min(1+random.IntN(400), 255), random.IntN(16)
		drawFunction := func() Function {
			return Function{int32(random.Uint32()) >> (8 + shift), drawValues(2*firstPair, shift)}
		}
		step := Step{Values: []Function{drawFunction(), drawFunction()}}
		if trial%2 == 0 {
			step.Missing = new(drawFunction())
		}
		for _, cutPoint := range drawValues(levelCount-1, 0) {
			step.CutPoints = append(step.CutPoints, int32(cutPoint)<<(trial%6)+random.Int32N(300))
		}
		slices.Sort(step.CutPoints)
		for range 2 * random.IntN(6) {
			step.Features = append(step.Features, drawValues(levelCount+1, 0))
		}
		p := newProgram(&step, firstPair)
		sampler := Sampler{Steps: []Step{step, {Features: make([][]int16, 2*firstPair)}}}
		expected := sampler.newRowGroup(rand.NewChaCha8([32]byte{byte(trial)}))
		actual := sampler.newRowGroup(rand.NewChaCha8([32]byte{byte(trial)}))
		drawer := newCodeDrawer(&step, firstPair)
		for range 20 {
			for pair := range firstPair {
				for row := range groupRowCount {
					expected.features[pair][row] = joinPair(int16(random.IntN(511)-255), int16(random.IntN(511)-255))
				}
			}
			copy(actual.features, expected.features)
			p.drawCodes(expected, &expected.codes)
			drawer.drawCodes(actual, &actual.codes)
			require.Equal(t, expected.codes, actual.codes)
			require.True(t, slices.Equal(expected.outputs[:missingNode], actual.outputs[:missingNode]))
			require.True(t, slices.Equal(expected.features, actual.features))
		}
	}
}

func TestSelectedSummerEqualsSeparateSums(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 300 {
		group := &rowGroup{features: make([]vector, 1+random.IntN(9))}
		for index := range groupRowCount * len(group.features) {
			group.features[index/groupRowCount][index%groupRowCount] = int32(random.Uint32())
		}
		functions := make([]Function, 1+random.IntN(numberNodeCount))
		for node := range functions {
			functions[node].Intercept = int32(random.Uint32())
			for range 2 * len(group.features) * min(random.IntN(5), 1) {
				weight := int16(random.Uint32()) * int16(random.IntN(2))
				functions[node].Weights = append(functions[node].Weights, weight)
			}
		}
		newNodeSummer(functions).sumNodes(group)
		for node, function := range functions {
			var expected vector
			sumTermsPortable(&expected, group.features, listTerms(function), function.Intercept)
			require.Equal(t, expected, group.outputs[node])
		}
	}
}

func TestSelectedKernelsEqualThePortableOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		shift := random.IntN(20)
		drawValues := func(values []int32) {
			for index := range values {
				values[index] = int32(random.Uint32()) >> shift
			}
		}
		features, terms := make([]vector, 5), make([]term, 2*random.IntN(4))
		for index := range features {
			drawValues(features[index][:])
		}
		for index := range terms {
			terms[index] = term{random.Int32N(5), int32(random.Uint32())}
		}
		var expected, actual vector
		sumTermsPortable(&expected, features, terms, 7)
		sumTerms(&actual, features, terms, 7)
		require.Equal(t, expected, actual)

		noise := (*[groupRowCount]int16)(getLogisticNoise()[random.IntN(noiseCount):])
		mask := []int32{-1, codeMask}[random.IntN(2)]
		keepBestChoicePortable(&expected, &features[0], noise, 9, mask)
		keepBestChoice(&actual, &features[0], noise, 9, mask)
		require.Equal(t, expected, actual)

		cutPoints := make([]int32, 254)
		drawValues(cutPoints)
		slices.Sort(cutPoints)
		cells := tabulateCells(cutPoints)
		drawNumbersPortable(&expected, &features[1], &features[2], noise, cells)
		drawNumbers(&actual, &features[1], &features[2], noise, cells)
		require.Equal(t, expected, actual)

		var table featureTable
		for code := range table {
			drawValues(table[code][:])
		}
		var codes [2][groupRowCount]byte
		var pairs [2][pairsPerLookup]vector
		lookUpFeaturesPortable(&codes[0], &pairs[0], &features[3], &table)
		lookUpFeatures(&codes[1], &pairs[1], &features[3], &table)
		require.Equal(t, codes[0], codes[1])
		require.Equal(t, pairs[0], pairs[1])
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
