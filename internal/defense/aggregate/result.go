package aggregate

import (
	"cmp"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// describedDeviationCount bounds the generators whose deviating values are reported, besides outliers.
const describedDeviationCount = 16

// Result is the outcome of a fit.
type Result struct {
	// Model is the content of the model's file.
	Model []byte
	// Refusal, if set, is the cause for which the pool allows no model. It completes "there is no view, because".
	Refusal      string
	Classes      []protocol.ViewClass
	ShiftBounds  []protocol.ShiftBound
	ColumnShifts []protocol.ColumnShift
	// Deviations has every generator of the pool, from the largest score.
	Deviations []protocol.GeneratorDeviation
}

// AbridgeDeviations keeps the audit trail small: it records each score that changes.
func (r *Result) AbridgeDeviations() {
	slices.SortStableFunc(
		r.Deviations,
		func(a, b protocol.GeneratorDeviation) int { return cmp.Compare(b.Score, a.Score) },
	)
	for index := range r.Deviations {
		deviation := &r.Deviations[index]
		deviation.Score = math.Round(10*deviation.Score) / 10
		deviation.Weight = math.Round(100*deviation.Weight) / 100
		if index >= describedDeviationCount && !deviation.IsOutlier {
			deviation.Column, deviation.Values = "", nil
		}
	}
}

// RefusalError holds a Result with a Refusal, so that no caller mistakes it for a model.
type RefusalError struct{ Result *Result }

func (e *RefusalError) Error() string {
	return "there is no consensus view, because " + e.Result.Refusal
}
