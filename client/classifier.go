package client

import (
	"context"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/protocol"
)

// Classifier is the network that labels a consensus view of scans.
type Classifier = aggregate.Classifier

// GetClassifier returns the publishers' vote, which resists backdoors better than a model trained on the view.
// It returns ErrInvalid for any view but a consensus view of scans.
func (v *View) GetClassifier(ctx context.Context) (*Classifier, error) {
	if v.Kind != ViewConsensus || !v.Schema.HasImages() {
		return nil, protocol.NewError(protocol.CodeInvalid,
			"only the consensus view of scans has a classifier, not the %s view of table %q", v.Kind, v.Table)
	}
	model, err := v.Version.client.renderer.LoadModel(ctx, v.Schema, v.Model)
	if err != nil {
		return nil, classifyDeadline(err)
	}
	classifier := aggregate.ExportClassifier(model)
	if classifier == nil {
		return nil, protocol.NewError(protocol.CodeNotFound,
			"the model of table %q in version %d predates the vote; use a later version", v.Table, v.Version.Number)
	}
	return classifier, nil
}
