package learner

import (
	"cmp"
	"fmt"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/privacy/dataset"
)

// Metrics describes a model on test rows.
type Metrics struct {
	// AUC is the mean one-versus-rest area under the ROC curve, over the classes that occur.
	AUC      float64 `json:"auc,omitempty"`
	Accuracy float64 `json:"accuracy,omitempty"`
	// RSquared replaces both if the target is a number.
	RSquared *float64 `json:"r_squared,omitempty"`
}

// GetScore returns RSquared or else AUC.
func (m Metrics) GetScore() float64 {
	if m.RSquared != nil {
		return *m.RSquared
	}
	return m.AUC
}

// evaluation adds each row's influence on the score. The variance of an AUC, or of the difference of
// two, is the sum of the squares of these (DeLong, DeLong and Clarke-Pearson, 1988).
type evaluation struct {
	Metrics
	influences []float64
}

// Evaluate compares the model's predictions with the labels in columns.
func (m *Model) Evaluate(columns [][]byte) (Metrics, error) {
	probabilities := m.predictProbabilities(Examples{Columns: columns}.listRows(m.schema))
	result, err := evaluateProbabilities(probabilities, columns[m.schema.LabelIndex()], m.schema.ClassCount())
	return result.Metrics, err
}

// EvaluateTask is Evaluate for the real rows of the task on whose schema the model was trained.
func (m *Model) EvaluateTask(task *Task) (Metrics, error) {
	probabilities := m.predictProbabilities(Examples{Columns: task.Data.Columns}.listRows(m.schema))
	result, err := evaluatePredictions(probabilities, task.Data, task.Numbers)
	return result.Metrics, err
}

func evaluatePredictions(probabilities []float32, data *dataset.Dataset, numbers *Numbers) (evaluation, error) {
	if numbers != nil {
		return numbers.evaluateMeans(probabilities), nil
	}
	return evaluateProbabilities(probabilities, data.Labels(), data.Schema.ClassCount())
}

// evaluateMeans gives R², with the influences of the delta method for a ratio of two sums.
func (n *Numbers) evaluateMeans(probabilities []float32) evaluation {
	mean := stat.Mean(n.values, nil)
	errors, deviations := make([]float64, len(n.values)), make([]float64, len(n.values))
	for row, value := range n.values {
		var predicted float64
		for class, classMean := range n.classMeans {
			predicted += classMean * float64(probabilities[row*len(n.classMeans)+class])
		}
		errors[row], deviations[row] = (value-predicted)*(value-predicted), (value-mean)*(value-mean)
	}
	totalDeviation := floats.Sum(deviations)
	unexplainedShare := floats.Sum(errors) / totalDeviation
	floats.AddScaled(errors, -unexplainedShare, deviations)
	floats.Scale(-1/totalDeviation, errors)
	return evaluation{Metrics{RSquared: new(1 - unexplainedShare)}, errors}
}

func evaluateProbabilities(probabilities []float32, labels []byte, classCount int) (evaluation, error) {
	classes := slices.Compact(slices.Sorted(slices.Values(labels)))
	if len(classes) < 2 {
		return evaluation{}, fmt.Errorf("the test rows have %d distinct labels; AUC needs at least 2", len(classes))
	}
	if classCount == 2 {
		// Both classes have the same curve, and float32 resolves the small probabilities of class 1 better.
		classes = classes[1:]
	}
	result := evaluation{influences: make([]float64, len(labels))}
	for row, label := range labels {
		predicted := probabilities[row*classCount:][:classCount]
		if slices.Index(predicted, slices.Max(predicted)) == int(label) {
			result.Accuracy++
		}
	}
	result.Accuracy /= float64(len(labels))
	scores := make([]scoredRow, len(labels))
	for _, class := range classes {
		for row, label := range labels {
			scores[row] = scoredRow{probabilities[row*classCount+int(class)], uint32(row), label == class}
		}
		auc, influences := computeAUC(scores)
		result.AUC += auc / float64(len(classes))
		floats.AddScaled(result.influences, 1/float64(len(classes)), influences)
	}
	return result, nil
}

type scoredRow struct {
	score      float32
	row        uint32
	isPositive bool
}

// computeAUC counts a tie as half a correctly ordered pair. It reorders scores.
func computeAUC(scores []scoredRow) (auc float64, influences []float64) {
	slices.SortFunc(scores, func(a, b scoredRow) int { return cmp.Compare(a.score, b.score) })
	// lowerCounts holds, for each row, the rows of the other kind that have a lower score.
	lowerCounts := make([]float64, len(scores))
	var positiveCount, negativeCount float64
	for start, end := 0, 0; start < len(scores); start = end {
		lowerPositiveCount := positiveCount
		lowerNegativeCount := negativeCount
		for ; end < len(scores) && scores[end].score == scores[start].score; end++ {
			if scores[end].isPositive {
				positiveCount++
			} else {
				negativeCount++
			}
		}
		for _, tied := range scores[start:end] {
			lowerCounts[tied.row] = (lowerPositiveCount + positiveCount) / 2
			if tied.isPositive {
				lowerCounts[tied.row] = (lowerNegativeCount + negativeCount) / 2
				auc += lowerCounts[tied.row]
			}
		}
	}
	auc /= positiveCount * negativeCount
	influences = make([]float64, len(scores))
	for _, scored := range scores {
		influences[scored.row] = (1 - lowerCounts[scored.row]/positiveCount - auc) / negativeCount
		if scored.isPositive {
			influences[scored.row] = (lowerCounts[scored.row]/negativeCount - auc) / positiveCount
		}
	}
	return auc, influences
}
