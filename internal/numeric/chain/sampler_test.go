package chain

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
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
		assert.Equal(t, "57ca65b4c1c0fb0c1977c981fd4aab02e5d880f9c7ed7c45eef54271b6d2549d", fmt.Sprintf("%x", actual))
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
		"intercepts":      func(steps []Step) { steps[0].Intercepts = nil },
		"weights":         func(steps []Step) { steps[0].Weights[0] = nil },
		"features":        func(steps []Step) { steps[0].Features[0] = nil },
		"cut points":      func(steps []Step) { steps[2].CutPoints[0] = math.MaxInt32 },
		"missing outcome": func(steps []Step) { steps[5].MissingThreshold = 1 },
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

func TestIntegerTablesMatchTheirFunctions(t *testing.T) {
	for logit := int32(-12 * logitUnit); logit < 12*logitUnit; logit += 37 {
		expected := math.Exp(float64(logit) / logitUnit)
		require.InEpsilon(t, expected, float64(exponentials[findLogitStep(logit)])/exponentialUnit, 0.007)
	}
	for index := 1; index < len(logisticQuantiles); index++ {
		expected := computeLogit(float64(index) / float64(len(logisticQuantiles)))
		require.InDelta(t, expected, float64(logisticQuantiles[index][0])/latentUnit, 0.001)
	}
}
