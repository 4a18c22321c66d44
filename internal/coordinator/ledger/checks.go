package ledger

import (
	"slices"

	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
)

// UpdateChecks gives an existing table the screening checks of a newer release. Checks can be
// appended and their parameters changed, but each keeps its name and index. Statistics for an
// earlier list are thus a prefix of those for a later one, and pending releases keep theirs.
type UpdateChecks struct {
	Table                             string
	ReferenceChecks, InspectionChecks []check.Check
}

func (c UpdateChecks) apply(tx *transaction) (empty protocol.Empty, _ error) {
	if _, err := getTableState(tx, c.Table); err != nil {
		return empty, err
	}
	table, _ := tables.get(tx, c.Table)
	if slices.Equal(table.ReferenceChecks, c.ReferenceChecks) &&
		slices.Equal(table.InspectionChecks, c.InspectionChecks) {
		return empty, nil
	}
	if !isExtension(table.ReferenceChecks, c.ReferenceChecks) ||
		!isExtension(table.InspectionChecks, c.InspectionChecks) {
		return empty, protocol.NewError(
			protocol.CodeConflict,
			"the new checks of table %s drop or reorder earlier ones",
			c.Table,
		)
	}
	if err := validateChecks(slices.Concat(c.ReferenceChecks, c.InspectionChecks)); err != nil {
		return empty, err
	}
	added := slices.Concat(
		c.ReferenceChecks[len(table.ReferenceChecks):],
		c.InspectionChecks[len(table.InspectionChecks):],
	)
	if slices.ContainsFunc(added, func(added check.Check) bool { return added.Factor > 0 }) {
		table.CalibrationRound++
		tx.allowRecalibration(c.Table)
	}
	table.ReferenceChecks = c.ReferenceChecks
	table.InspectionChecks = c.InspectionChecks
	calibrateTable(tx, &table)
	tables.set(tx, c.Table, table)
	tx.invalidatePolicy(c.Table)
	tx.incrementRevision()
	tx.recordAction(protocol.Event{NewChecks: &table}, "updated the screening checks of table %s", c.Table)
	return empty, nil
}

func isExtension(oldChecks, newChecks []check.Check) bool {
	hasSameName := func(a, b check.Check) bool { return a.Name == b.Name }
	return len(newChecks) >= len(oldChecks) && slices.EqualFunc(oldChecks, newChecks[:len(oldChecks)], hasSameName)
}

func validateChecks(checks []check.Check) error {
	for _, declared := range checks {
		isValid := declared.Floor > 0 && declared.Factor >= 0 &&
			max(declared.Floor, declared.Factor) <= check.MaxStatistic && declared.Floor <= declared.GetMaxThreshold()
		if !isValid {
			return protocol.NewError(protocol.CodeInvalid, "check %.80q has the invalid floor %g or factor %g",
				declared.Name, declared.Floor, declared.Factor)
		}
	}
	return nil
}

func (tx *transaction) allowRecalibration(table string) {
	for _, revision := range listRevisions(tx, table) {
		records := calibrations.selectGroup(makeRevisionKey(table, revision))
		for _, site := range records.listKeys(tx) {
			records.update(tx, site, func(record *calibrationRecord) { record.RegistrationTimeMs = 0 })
		}
	}
}
