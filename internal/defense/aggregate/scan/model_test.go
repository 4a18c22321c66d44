package scan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

// newRandomModel uses only integer arithmetic, so unlike a fitted model it is equal on every CPU.
func newRandomModel() *Model {
	const hiddenCount, classCount = 256, 10
	random := rand.NewPCG(1, 2)
	tableSchema := newTestSchema(classCount)
	drawLayer := func(parameterCount int, shift uint8) storedLayer {
		stored := storedLayer{Shift: shift}
		for range parameterCount {
			stored.Parameters = append(stored.Parameters, int32(random.Uint64()%201)-100)
		}
		return stored
	}
	return newModel(tableSchema, storedModel{
		Schema: tableSchema.Digest(), Labels: []byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9},
		Hidden: drawLayer((featureCount+1)*hiddenCount, 6), Output: drawLayer((hiddenCount+1)*classCount, 9),
	})
}

// drawExtremeBatch starts with the images that maximize each feature.
func drawExtremeBatch(model *Model) *batch.Batch {
	rows := drawBatch(model.schema, 0, featureCount+55, 0, 1, 2, 3)
	for index := range featureCount * imaging.Size {
		feature := index / imaging.Size
		pixel := index % imaging.Size
		rows.Pixels()[index] = 0
		if basis.Row(feature / blockSide)[pixel/imaging.Side]*basis.Row(feature % blockSide)[pixel%imaging.Side] > 0 {
			rows.Pixels()[index] = 255
		}
	}
	return rows
}

// computeReferenceLogits is the model's definition, with 64-bit integer sums.
func computeReferenceLogits(stored storedModel, image []byte) (logits []int32) {
	divide := func(sum int64, divisor float64) int64 { return int64(math.RoundToEven(float64(sum) / divisor)) }
	features := make([]int64, featureCount)
	for feature := range features {
		for column := range imaging.Side {
			var sum int64
			for row := range imaging.Side {
				sum += int64(basis.Row(feature / blockSide)[row]) * int64(image[row*imaging.Side+column])
			}
			features[feature] += divide(sum, 64) * int64(basis.Row(feature % blockSide)[column])
		}
		features[feature] = divide(features[feature], 8192)
	}
	applyLayer := func(l storedLayer, inputs []int64, low, high int64) []int64 {
		inputs = append(inputs, 1)
		outputs := make([]int64, len(l.Parameters)/len(inputs))
		for index, parameter := range l.Parameters {
			outputs[index%len(outputs)] += int64(parameter) * inputs[index/len(outputs)]
		}
		for index, sum := range outputs {
			outputs[index] = min(max(sum>>l.Shift, low), high)
		}
		return outputs
	}
	for _, logit := range applyLayer(stored.Output, applyLayer(stored.Hidden, features, 0, maxActivation), math.MinInt32, math.MaxInt32) {
		logits = append(logits, int32(logit))
	}
	return logits
}

func TestVectorKernelsEqualIntegerArithmetic(t *testing.T) {
	model := newRandomModel()
	features := make([]float32, featureCount)
	pixels := drawExtremeBatch(model).Pixels()
	var expected []int32
	for image := range slices.Chunk(pixels, imaging.Size) {
		expected = append(expected, computeReferenceLogits(model.stored, image)...)
		new(featureExtractor).extractFeatures(features, image)
		require.LessOrEqual(t, max(slices.Max(features), -slices.Min(features)), float32(maxActivation))
		new(fixedFeatureExtractor).extractFeatures(features, image)
		linalg.Scale(features, 256.0/featureUnit)
		require.InDeltaSlice(t, computeSpectra(image).Data, features, 128.0/featureUnit+1)
	}
	require.Equal(t, expected, model.computeLogits(pixels))
}

// A change of this digest changes the view of every pinned version, so it needs a new format version.
func TestViewOfVersion1IsPinned(t *testing.T) {
	model := newRandomModel()
	loaded, err := Load(model.schema, model.Marshal())
	require.NoError(t, err)
	source := drawExtremeBatch(model)
	rows, probabilities := loaded.Render(source, [32]byte{1}, source.RowCount)
	require.Equal(
		t,
		"90db29e35579591f06e8c18fe65c0a5927bf1829d0af6cc2ef10148747c89a71",
		fmt.Sprint(digest.Sum(slices.Concat(rows.Pixels(), rows.Labels(), codec.Marshal(probabilities)))),
	)
}

func TestVersion1KeepsPixelsAndSamplesLabelsFromTheProbabilities(t *testing.T) {
	model := newRandomModel()
	source := drawBatch(model.schema, 0, 5000, 0, 1, 2)
	original := slices.Clone(source.Bytes())
	rows, probabilities := model.Render(source, [32]byte{}, 4000)
	require.Equal(t, original, source.Bytes())
	require.Equal(t, source.Pixels()[:4000*imaging.Size], rows.Pixels())
	expected := make([]float64, 10)
	counts := make([]float64, 10)
	for index, probability := range probabilities {
		expected[index%10] += float64(probability)
	}
	for _, label := range rows.Labels() {
		counts[label]++
	}
	require.InDeltaSlice(t, expected, counts, 5*math.Sqrt(4000*0.25))

	for requested, expectedCount := range map[int]int{0: 0, 6000: 5000} {
		rows, _ = model.Render(source, [32]byte{}, requested)
		require.Equal(t, expectedCount, rows.RowCount)
	}
}

func TestLoadRefusesInvalidModels(t *testing.T) {
	for message, corrupt := range map[string]func(*storedModel){
		"another schema":   func(s *storedModel) { s.Schema[0]++ },
		"label 10":         func(s *storedModel) { s.Labels[0] = 10 },
		"1289 parameters":  func(s *storedModel) { s.Output.Parameters = s.Output.Parameters[1:] },
		"shift 40":         func(s *storedModel) { s.Hidden.Shift = 40 },
		"can exceed":       func(s *storedModel) { s.Hidden.Parameters[7] = math.MinInt32 },
		"label 11":         func(s *storedModel) { s.Templates[1].Label = 11 },
		"warp strength 17": func(s *storedModel) { s.WarpStrength = 17 },
		"weight 0":         func(s *storedModel) { s.Templates[1].Weight = 0 },
		"sizes [784 0]":    func(s *storedModel) { s.Templates[1].Loadings = nil },
		"sum to 16320": func(s *storedModel) {
			s.Templates[1].Amplitudes = slices.Repeat([]byte{255}, gaussianRank)
		},
	} {
		model := newRandomVotedModel()
		corrupt(&model.stored)
		_, err := Load(model.schema, model.Marshal())
		require.ErrorContains(t, err, message)
	}
}

func TestLoadRefusesTheContentOfAnotherVersion(t *testing.T) {
	relabeling := newRandomModel()
	drawing := newRandomMixtureModel(2)
	for message, encoded := range map[string][]byte{
		"0 templates":      getModelFormat(fixedWarpVersion).Marshal(relabeling.stored),
		"2 templates":      getModelFormat(relabelingVersion).Marshal(drawing.stored),
		"warp strength 0":  getModelFormat(templateLabelVersion).Marshal(drawing.stored),
		"format version 4": getModelFormat(votedVersion).Marshal(drawing.stored),
		"format version 5": getModelFormat(nestedVersion).Marshal(newRandomVotedModel().stored),
		"version 6":        getModelFormat(6).Marshal(drawing.stored),
	} {
		_, err := Load(drawing.schema, encoded)
		require.ErrorContains(t, err, message)
	}
}

func BenchmarkRender(b *testing.B) {
	nested := newRandomVotedModel().stored
	nested.IsNested = true
	for name, model := range map[string]*Model{
		"version3": newRandomMixtureModel(160),
		"version4": newRandomVotedModel(),
		"version5": newModel(newTestSchema(len(nested.Labels)), nested),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				model.Render(nil, [32]byte{}, batch.DefaultRowCount)
			}
		})
	}
}

func TestExportedClassifierHasTheLogitsOfTheView(t *testing.T) {
	require.Nil(t, newRandomMixtureModel(2).ExportClassifier())
	model := fitPublishers(drawPublishers(newTestSchema(3), 3, 100, 0, 2), 1).Model
	c := model.ExportClassifier()
	require.Equal(t, []byte{0, 2}, c.Labels)
	pixels := make([]float32, imaging.Size)
	for image := range slices.Chunk(drawBatch(model.schema, testSeed, 30, 0, 1, 2).Pixels(), imaging.Size) {
		linalg.ConvertBytes(pixels, image)
		activations := slices.Clone(c.HiddenBiases)
		for unit, bias := range activations {
			activations[unit] = max(bias+linalg.Dot(pixels, c.HiddenWeights[unit*imaging.Size:]), 0)
		}
		for index, label := range c.Labels {
			logit := c.OutputBiases[index] + linalg.Dot(activations, c.OutputWeights[index*len(activations):])
			require.InDelta(t, float64(model.computeLogits(image)[label])/softlabel.LogitUnit, logit, 0.3)
		}
	}
}
