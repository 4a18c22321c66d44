package training

import (
	"cmp"
	"errors"
	"fmt"

	"cirrus.example/cirrus/internal/dp"
	"cirrus.example/cirrus/internal/records"
)

const (
	maxMisreadPercent = 5
	// cleanLogOdds is the least log odds that a file without issues passes.
	cleanLogOdds = 15
	// Half of the patients or records may be dropped, and baseDropLimit more. The log odds of a pass
	// fall from dropSteepness to 0 on the way to that limit.
	baseDropLimit = 100
	dropSteepness = 30
)

// The refusals of CheckInput. Their text has no count and no column, so it is safe to log.
var (
	ErrNoUsableRows = errors.New("the input has no usable row")
	ErrMisreadInput = fmt.Errorf("the input does not fit the schema: a column is unreadable, unknown or out of range "+
		"for over %d%% of the patients, or over half of the patients or records are dropped", maxMisreadPercent)
)

// CheckInput refuses records on which a fit would waste its budget, as after a wrong unit, date
// format or label spelling. It also keeps a schema that only one patient fits from revealing that
// patient through the site's charge. Train, with the same options, pays for what the outcome
// reveals. See journal/input-gate.md.
func CheckInput(input *records.Report, options Options, acceptsIssues bool) error {
	gate := dp.NewGate(cmp.Or(options.GeneratorCost, options.ReferenceCost))
	switch {
	case !acceptsIssues && gate.DrawRefusal(scoreLosses(input.Losses, gate.Scale)):
		return ErrMisreadInput
	case input.RowCount == 0:
		return ErrNoUsableRows
	}
	return nil
}

// scoreLosses takes a maximum, which is no more sensitive than its terms.
func scoreLosses(losses records.Losses, scale int) int {
	return max(
		losses.MisreadPatientCount-losses.PatientCount*maxMisreadPercent/100-cleanLogOdds*scale,
		scoreDropped(losses.UnusablePatientCount, losses.PatientCount, scale),
		scoreDropped(losses.UnidentifiedRecordCount, losses.RecordCount, scale),
	)
}

// scoreDropped has a sensitivity of 1 once the limit reaches dropSteepness·scale. It is steeper in a
// smaller file, where ErrNoUsableRows would otherwise decide on a single patient.
func scoreDropped(droppedCount, totalCount, scale int) int {
	return dropSteepness*scale*2*droppedCount/(2*baseDropLimit+totalCount) - dropSteepness*scale
}
