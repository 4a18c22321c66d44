package training

import (
	"errors"
	"fmt"

	"cirrus.example/cirrus/internal/dp"
	"cirrus.example/cirrus/internal/records"
)

const (
	// Each limit is baseLimit plus a share of the patients or records. baseLimit bounds the effect
	// of one patient on a small file.
	baseLimit         = 100
	maxMisreadPercent = 5
	maxDroppedPercent = 50
)

// The refusals of CheckInput. Their text has no count and no column, so it is safe to log.
var (
	ErrNoUsableRows = errors.New("the input has no usable row")
	ErrMisreadInput = fmt.Errorf("the input does not fit the schema: a column is unreadable, unknown or out of range "+
		"for over about %d%% of the patients, or over about %d%% are dropped", maxMisreadPercent, maxDroppedPercent)
)

// CheckInput refuses records on which a fit would waste its budget, as after a wrong unit, date
// format or label spelling. It also keeps a schema that only one patient fits from revealing that
// patient through the site's charge. See journal/input-gate.md.
func CheckInput(input *records.Report, acceptsIssues bool) error {
	exceedsShare := func(count, total, percent int) bool { return dp.ExceedsLimit(100*count, 100*baseLimit+total*percent) }
	losses := input.Losses
	isMisread := exceedsShare(losses.MisreadPatientCount, losses.PatientCount, maxMisreadPercent) ||
		exceedsShare(losses.UnlabeledPatientCount, losses.PatientCount, maxDroppedPercent) ||
		exceedsShare(losses.DiscardedRecordCount, losses.RecordCount, maxDroppedPercent)
	switch {
	case isMisread && !acceptsIssues:
		return ErrMisreadInput
	case input.RowCount == 0:
		return ErrNoUsableRows
	}
	return nil
}
