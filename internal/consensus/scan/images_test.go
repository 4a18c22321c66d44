package scan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/codec"
	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/imaging"
	"cirrus.example/cirrus/internal/linalg"
)

// newRandomMixtureModel is newRandomModel with templates. The first has the largest valid values.
func newRandomMixtureModel(templateCount int) *Model {
	model, random := newRandomModel(), rand.NewPCG(3, 4)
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

// A change of this digest changes the view of every pinned version, so it needs a new modelFormat.
func TestViewOfVersion2IsPinned(t *testing.T) {
	model := newRandomMixtureModel(5)
	loaded, err := Load(model.schema, model.Marshal())
	require.NoError(t, err)
	rows, probabilities := loaded.Render(nil, [32]byte{1}, 501)
	require.Equal(t, "80a93d629acdbf29bb45b2811100bff7659037a88191be124d5fe972ea46d0db", fmt.Sprint(digest.Sum(slices.Concat(rows.Pixels(), rows.Labels(), codec.Marshal(probabilities)))))
}

func TestDrawnImagesHaveTheWeightsAndMomentsOfTheTemplates(t *testing.T) {
	const rowCount = 20_000
	loadings := linalg.NewMatrix(templateRank, imaging.Size)
	copy(loadings.Row(3), []float32{30, -15})
	templates := slices.Repeat(mixture{quantizeTemplate(slices.Repeat([]float32{120}, imaging.Size), loadings)}, 2)
	templates[0].Weight, templates[1].Weight, templates[1].Label = 3, 1, 1
	pixels, labels := make([]byte, rowCount*imaging.Size), make([]byte, rowCount)
	templates.drawImages(pixels, labels, [32]byte{})
	var first, second, labelValues []float64
	for row, label := range labels {
		image := imaging.GetImage(pixels, row)
		first, second, labelValues = append(first, float64(image[0])), append(second, float64(image[1])), append(labelValues, float64(label))
	}
	require.InDelta(t, 0.25, stat.Mean(labelValues, nil), 0.015)
	require.InDelta(t, 120, stat.Mean(first, nil), 1.5)
	require.InEpsilon(t, -30*15, stat.Covariance(first, second, nil), 0.15)
	require.InEpsilon(t, 15*15+maxNoiseSigma*maxNoiseSigma/7, stat.Variance(second, nil), 0.15)
}
