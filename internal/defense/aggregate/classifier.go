package aggregate

// Classifier is the network that labels a view of scans. For a row-major image of gray levels from 0 to 255,
// its logits are OutputWeights·max(HiddenWeights·image + HiddenBiases, 0) + OutputBiases.
type Classifier struct {
	// The weights are row-major, with one row for each bias.
	HiddenWeights, HiddenBiases []float32
	OutputWeights, OutputBiases []float32
	// Labels holds the class of each logit, as an index into the label's values. It omits withheld classes.
	Labels []byte
}

// ExportClassifier returns nil unless the labels of model are a function of the image alone.
func ExportClassifier(model Model) *Classifier {
	if exporter, isExporter := model.(interface{ ExportClassifier() *Classifier }); isExporter {
		return exporter.ExportClassifier()
	}
	return nil
}
