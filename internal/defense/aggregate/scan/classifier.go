package scan

import (
	"slices"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/neural"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

// ExportClassifier returns the distilled vote without its rounding, or nil for a format before votedVersion.
func (m *Model) ExportClassifier() *aggregate.Classifier {
	if m.stored.inferVersion() < votedVersion {
		return nil
	}
	hiddenScale := 1 / float32(int(1)<<m.stored.Hidden.Shift)
	outputScale := 1 / float32(int(1)<<m.stored.Output.Shift) / softlabel.LogitUnit
	c := &aggregate.Classifier{
		HiddenWeights: invertSpectra(m.hidden.GetWeights().Transpose()).Data,
		HiddenBiases:  dequantizeBiases(m.hidden, hiddenScale, 0.5),
		OutputWeights: m.output.GetWeights().Transpose().Data,
		OutputBiases:  dequantizeBiases(m.output, outputScale, 0.5/softlabel.LogitUnit),
		Labels:        slices.Clone(m.stored.Labels),
	}
	linalg.Scale(c.HiddenWeights, hiddenScale*featureUnit/256)
	linalg.Scale(c.OutputWeights, outputScale)
	return c
}

// dequantizeBiases subtracts the roundingOffset that quantizeLayer added.
func dequantizeBiases(l neural.Layer, scale, roundingOffset float32) (biases []float32) {
	for _, bias := range l.GetBiases() {
		biases = append(biases, scale*bias-roundingOffset)
	}
	return biases
}
