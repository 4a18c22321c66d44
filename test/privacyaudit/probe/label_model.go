//go:build privacyaudit

package main

import (
	"encoding/json"
	"sync"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator/table/labelfit"
)

// publicRowCount stands for a released row count, so it is equal for both neighbors.
const publicRowCount = 1000

// labelModel is a label model that got the whole budget and fixed synthetic rows. In a generator it
// gets under half, and the network's noise changes its features, which would hide a fault.
type labelModel struct{ *labelfit.Model }

var getSyntheticRows = sync.OnceValue(func() [][]byte {
	source := simulator.LabSchema()
	return selectAudited(source, simulator.Simulate(source, 2, 0, 2*publicRowCount).Columns)
})

func fitLabelModel(data *dataset.Dataset, accountant *dp.Accountant) labelModel {
	return labelModel{labelfit.Fit(labelfit.Input{
		Data: data, Weights: dp.WeighRows(data, nil), MaxPriority: 1,
		Synthetic: getSyntheticRows(), RowCount: publicRowCount,
	}, accountant)}
}

func (m labelModel) Marshal() []byte { return must(json.Marshal(m.Model)) }

// extractFeatures returns the logit of the planted row, which its gradient moves most.
func (m labelModel) extractFeatures(planted *dataset.Dataset) features {
	logits := m.ComputeLogits(labelmodel.SliceColumns(planted.Columns, 0, 1))
	return features{"logit": float64(logits[1] - logits[0])}
}
