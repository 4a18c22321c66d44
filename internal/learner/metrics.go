package learner

import (
	"fmt"
	"slices"

	"gonum.org/v1/gonum/integrate"
	"gonum.org/v1/gonum/stat"
)

// Metrics describes a model on test rows.
type Metrics struct {
	// AUC is the mean one-versus-rest area under the ROC curve, over the classes that occur.
	AUC      float64 `json:"auc"`
	Accuracy float64 `json:"accuracy"`
}

// Evaluate compares the model's predictions with the labels in columns.
func (m *Model) Evaluate(columns [][]byte) (Metrics, error) {
	labels, classCount := columns[m.schema.LabelIndex()], m.schema.ClassCount()
	classes := slices.Compact(slices.Sorted(slices.Values(labels)))
	if len(classes) < 2 {
		return Metrics{}, fmt.Errorf("the test rows have %d distinct labels; AUC needs at least 2", len(classes))
	}
	var metrics Metrics
	probabilities := m.predictProbabilities(columns)
	for row, label := range labels {
		if predicted := probabilities[row*classCount:][:classCount]; slices.Index(predicted, slices.Max(predicted)) == int(label) {
			metrics.Accuracy++
		}
	}
	scores, isPositive := make([]float64, len(labels)), make([]bool, len(labels))
	for _, class := range classes {
		for row, label := range labels {
			scores[row], isPositive[row] = float64(probabilities[row*classCount+int(class)]), label == class
		}
		stat.SortWeightedLabeled(scores, isPositive, nil)
		truePositiveRates, falsePositiveRates, _ := stat.ROC(nil, scores, isPositive, nil)
		metrics.AUC += integrate.Trapezoidal(falsePositiveRates, truePositiveRates)
	}
	return Metrics{metrics.AUC / float64(len(classes)), metrics.Accuracy / float64(len(labels))}, nil
}
