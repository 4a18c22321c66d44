package scan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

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
