package scan

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

// templateRank is that of the formats before votedVersion.
const templateRank = 32

// newRandomMixtureModel is newRandomModel with templates. The first has the largest valid values.
func newRandomMixtureModel(templateCount int) *Model {
	model := newRandomModel()
	random := rand.NewPCG(3, 4)
	model.stored.TemplateLogit = 300
	for index := range templateCount {
		drawBytes := func(count int, limit uint64) []byte {
			values := slices.Repeat([]byte{255}, count)
			for position := range values[:count*min(index, 1)] {
				values[position] = byte(random.Uint64() % limit)
			}
			return values
		}
		model.stored.Templates = append(model.stored.Templates, storedTemplate{
			Label: byte(index % 10), Weight: uint32(1 + index), Mean: drawBytes(imaging.Size, 256),
			Loadings: drawBytes(templateRank*imaging.Size, 256), Amplitudes: drawBytes(templateRank, 32),
		})
	}
	return model
}

// A change of these digests changes the view of every pinned version, so it needs a new format version.
func TestViewsOfVersions2And3ArePinned(t *testing.T) {
	for warpStrength, expected := range map[uint8]string{
		0: "16e2abefd7412e27382b06a78eee048fbe3b87f3af1b3d3ee4b04572b16b4ce0",
		7: "eaabf794c71d23a2767e0d5d757b684348e864f298be40d8ef14a8cf48a9485a",
	} {
		model := newRandomMixtureModel(5)
		model.stored.WarpStrength = warpStrength
		loaded, err := Load(model.schema, model.Marshal())
		require.NoError(t, err)
		rows, probabilities := loaded.Render(nil, [32]byte{1}, 501)
		require.Equal(
			t,
			expected,
			fmt.Sprint(digest.Sum(slices.Concat(rows.Pixels(), rows.Labels(), codec.Marshal(probabilities)))),
		)
	}
}

// newRandomVotedModel has the sizes of a fitted model. Its first template has the largest valid values.
func newRandomVotedModel() *Model {
	model := newRandomMixtureModel(4)
	stored := model.stored
	stored.TemplateLogit, stored.WarpStrength, stored.NoiseSigma = 0, 7, math.MaxUint8
	stored.Hidden.Parameters = stored.Hidden.Parameters[:(featureCount+1)*studentHiddenCount]
	stored.Output.Parameters = stored.Output.Parameters[:(studentHiddenCount+1)*len(stored.Labels)]
	for index, t := range stored.Templates {
		if index > 0 {
			stored.Templates[index].Loadings = slices.Repeat(t.Loadings, gaussianRank/templateRank)
			stored.Templates[index].Amplitudes = slices.Repeat(t.Amplitudes, gaussianRank/templateRank)
		}
	}
	return newModel(model.schema, stored)
}

// A change of these digests changes the view of every pinned version, so it needs a new format version.
func TestViewsOfVersions4And5ArePinned(t *testing.T) {
	for isNested, expected := range map[bool]string{
		false: "262114f62fc1cc34133c7932b73603136651de108d8bdcc71a111d0772717352",
		true:  "6421f61df5efd24214dc6ee492063275d765d89372930d632b77511a38d5f430",
	} {
		model := newRandomVotedModel()
		model.stored.IsNested = isNested
		loaded, err := Load(model.schema, model.Marshal())
		require.NoError(t, err)
		rows, probabilities := loaded.Render(nil, [32]byte{1}, 501)
		require.Equal(
			t,
			expected,
			fmt.Sprint(digest.Sum(slices.Concat(rows.Pixels(), rows.Labels(), codec.Marshal(probabilities)))),
		)
	}
}

// If labels ignored the noise, a reader's model would take its slopes from the templates, which colluders can tilt.
func TestVotedViewLabelsTheImagesThatItServes(t *testing.T) {
	model := newRandomVotedModel()
	rows, probabilities := model.Render(nil, [32]byte{}, 200)
	expected := softlabel.ComputeProbabilities(model.computeLogits(rows.Pixels()), model.schema.ClassCount())
	require.Equal(t, expected, probabilities)
}

func TestDrawnImagesHaveTheWeightsAndMomentsOfTheTemplates(t *testing.T) {
	const rowCount = 20_000
	loadings := linalg.NewMatrix(templateRank, imaging.Size)
	copy(loadings.Row(3), []float32{30, -15})
	templates := slices.Repeat(mixture{quantizeTemplate(0, slices.Repeat([]float32{120}, imaging.Size), loadings)}, 2)
	templates[0].Weight = 3
	templates[1].Label = 1
	pixels := make([]byte, rowCount*imaging.Size)
	labels := make([]byte, rowCount)
	for _, drawImages := range []func(random *rand.ChaCha8){
		func(random *rand.ChaCha8) { templates.drawImages(pixels, labels, random) },
		func(random *rand.ChaCha8) {
			newImageSampler(storedModel{Templates: templates}).drawImages(pixels, random)
		},
	} {
		drawImages(rand.NewChaCha8([32]byte{}))
		var first, second, labelValues []float64
		for row, label := range labels {
			image := imaging.GetImage(pixels, row)
			first = append(first, float64(image[0]))
			second = append(second, float64(image[1]))
			labelValues = append(labelValues, float64(label))
		}
		require.InDelta(t, 0.25, stat.Mean(labelValues, nil), 0.015)
		require.InDelta(t, 120, stat.Mean(first, nil), 1.5)
		require.InEpsilon(t, -30*15, stat.Covariance(first, second, nil), 0.08)
		require.InEpsilon(t, 15*15, stat.Variance(second, nil), 0.08)
	}
}

func TestVotedImagesHaveTheDocumentedNoiseAndDisplacement(t *testing.T) {
	const rowCount, slope, center = 20_000, 9, imaging.Size/2 + imaging.Side/2
	// measureDeviation returns that of the center of a ramp with the given gray levels for each step along the axes.
	measureDeviation := func(stored storedModel, xSlope, ySlope int) float64 {
		mean := make([]float32, imaging.Size)
		for pixel := range mean {
			mean[pixel] = float32(
				128 + xSlope*(pixel%imaging.Side-imaging.Side/2) + ySlope*(pixel/imaging.Side-imaging.Side/2),
			)
		}
		stored.Templates = mixture{quantizeTemplate(0, mean, linalg.Matrix{})}
		pixels := make([]byte, rowCount*imaging.Size)
		newImageSampler(stored).drawImages(pixels, rand.NewChaCha8([32]byte{}))
		var levels []float64
		for pixel := center; pixel < len(pixels); pixel += imaging.Size {
			levels = append(levels, float64(pixels[pixel]))
		}
		require.InDelta(t, 128, stat.Mean(levels, nil), 0.5)
		return stat.StdDev(levels, nil)
	}
	require.InEpsilon(t, 50/math.Sqrt(5), measureDeviation(storedModel{NoiseSigma: 50}, 0, 0), 0.05)
	require.InDelta(t, 0.51, measureDeviation(storedModel{WarpStrength: maxWarpStrength}, slope, 0)/slope, 0.03)
	require.InDelta(t, 0.51, measureDeviation(storedModel{WarpStrength: maxWarpStrength}, 0, slope)/slope, 0.03)
}

func TestDistortionHasTheDocumentedNoiseAndDisplacement(t *testing.T) {
	const rowCount, slope, center = 20_000, 9, imaging.Size/2 + imaging.Side/2
	gray := slices.Repeat([]byte{128}, rowCount*imaging.Size)
	ramp := make([]byte, rowCount*imaging.Size)
	for pixel := range ramp {
		ramp[pixel] = byte(128 + slope*(pixel%imaging.Side-imaging.Side/2))
	}
	// Equal seeds give both images the same noise.
	distortImages(gray, maxWarpStrength, rand.NewChaCha8([32]byte{}))
	distortImages(ramp, maxWarpStrength, rand.NewChaCha8([32]byte{}))
	var levels, displacements []float64
	for pixel := center; pixel < len(gray); pixel += imaging.Size {
		levels = append(levels, float64(gray[pixel]))
		displacements = append(displacements, (float64(ramp[pixel])-float64(gray[pixel]))/slope)
	}
	require.InEpsilon(t, maxNoiseSigma/math.Sqrt(7), stat.StdDev(levels, nil), 0.1)
	require.InDelta(t, 0, stat.Mean(displacements, nil), 0.02)
	// The center moves less than the average point, because odd frequencies vanish there.
	require.InDelta(t, 0.51, stat.StdDev(displacements, nil), 0.03)
}

func TestSmallerDrawIsAPrefixOfALargerOne(t *testing.T) {
	const largerRowCount = 1000
	fitted := fitPublishers(drawPublishers(newTestSchema(3), 3, 100, 0, 1, 2), 1).Model
	model, err := Load(fitted.schema, fitted.Marshal())
	require.NoError(t, err)
	larger, largerProbabilities := model.Render(nil, [32]byte{1}, largerRowCount)
	for _, rowCount := range []int{1, 2, 7, 48, 49, 333, largerRowCount - 1} {
		rows, probabilities := model.Render(nil, [32]byte{1}, rowCount)
		require.True(t, bytes.HasPrefix(larger.Pixels(), rows.Pixels()), "the pixels of %d rows differ", rowCount)
		require.Equal(t, larger.Labels()[:rowCount], rows.Labels())
		require.Equal(t, largerProbabilities[:len(probabilities)], probabilities)
	}
	other, _ := model.Render(nil, [32]byte{2}, 1)
	require.False(t, bytes.Contains(larger.Pixels(), other.Pixels()), "two seeds share an image")
}
