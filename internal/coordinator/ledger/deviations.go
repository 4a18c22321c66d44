package ledger

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// viewStatuses is keyed by table.
var viewStatuses = newCollection[protocol.ViewStatus]("view-status")

// validateNumbers refuses what JSON cannot encode, and so neither a leaf nor an export could hold.
func (c RegisterModel) validateNumbers() error {
	var numbers []float64
	for _, bound := range c.ShiftBounds {
		numbers = append(numbers, bound.LogOdds)
	}
	for _, column := range c.ColumnShifts {
		for _, shift := range column.Shifts {
			numbers = append(numbers, shift.LogOdds)
		}
	}
	for _, class := range c.Classes {
		numbers = append(numbers, class.Share)
	}
	for _, deviation := range c.Deviations {
		numbers = append(numbers, deviation.Score, deviation.Weight)
		for _, value := range deviation.Values {
			numbers = append(numbers, value.LogOdds)
		}
	}
	if slices.ContainsFunc(numbers, func(number float64) bool { return math.IsNaN(number) || math.IsInf(number, 0) }) {
		return protocol.NewError(protocol.CodeInvalid,
			"shift_bounds, column_shifts, classes or deviations holds a number that is not finite")
	}
	return nil
}

// saveViewStatus returns the deviations that the audit trail does not have yet.
func (tx *transaction) saveViewStatus(
	table string,
	status protocol.ViewStatus,
) (changed []protocol.GeneratorDeviation) {
	type generatorKey struct {
		site string
		id   digest.Digest
	}
	previous, _ := viewStatuses.get(tx, table)
	recorded := map[generatorKey]protocol.GeneratorDeviation{}
	for _, deviation := range previous.Deviations {
		recorded[generatorKey{deviation.Site, deviation.GeneratorID}] = deviation
	}
	for _, deviation := range status.Deviations {
		old, isRecorded := recorded[generatorKey{deviation.Site, deviation.GeneratorID}]
		if !isRecorded || old.Score != deviation.Score || old.IsOutlier != deviation.IsOutlier ||
			old.Weight != deviation.Weight {
			changed = append(changed, deviation)
		}
	}
	viewStatuses.set(tx, table, status)
	return changed
}
