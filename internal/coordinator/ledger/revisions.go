package ledger

import (
	"fmt"
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// laterPolicyIndexes holds what tableState.PolicyIndex does, for each later revision. Its keys are from makeRevisionKey.
var laterPolicyIndexes = newCollection[uint64]("later-policy-index")

// makeRevisionKey names the validators, calibrations and policy of one revision. No table's name contains "@".
func makeRevisionKey(table string, revision protocol.SchemaRevision) string {
	if revision == protocol.FirstRevision {
		return table
	}
	return fmt.Sprintf("%s@%d", table, revision)
}

func selectCalibrations(manifest *protocol.Manifest) collection[calibrationRecord] {
	return calibrations.selectGroup(makeRevisionKey(manifest.Table, manifest.Revision))
}

func listRevisions(store kv.Reader, name string) []protocol.SchemaRevision {
	table, _ := tables.getShared(store, name)
	return table.ListRevisions()
}

// AlterTable appends a revision. The leader has checked that its schema only adds to the preceding one.
type AlterTable protocol.Alteration

func (c AlterTable) apply(tx *transaction) (protocol.Alteration, error) {
	alteration := protocol.Alteration(c)
	if _, err := getTableState(tx, c.Table); err != nil {
		return alteration, err
	}
	table, _ := tables.get(tx, c.Table)
	if existing, err := table.SelectRevision(protocol.NewSchemaRevision(c.Revision)); err == nil &&
		existing.Schema == c.Schema {
		return alteration, nil
	}
	if c.Revision != len(table.LaterRevisions)+2 {
		return alteration, protocol.NewError(
			protocol.CodeConflict,
			"table %s was altered during this request; compare the schema with its newest revision, and repeat",
			c.Table,
		)
	}
	if err := checkTablesSize(tx, &protocol.Table{Name: c.Table, Schema: c.Schema}); err != nil {
		return alteration, err
	}
	table.LaterRevisions = append(table.LaterRevisions, protocol.TableRevision{Schema: c.Schema})
	calibrateTable(tx, &table)
	tables.set(tx, c.Table, table)
	tx.incrementRevision()
	tx.recordAction(protocol.Event{Alteration: &alteration}, "altered table %s to revision %d", c.Table, c.Revision)
	return alteration, nil
}

func calibrateTable(store kv.Reader, table *protocol.Table) {
	table.CalibrateRevisionsFromSets(func(revision protocol.SchemaRevision) *protocol.CalibrationSet {
		return getCalibrationSet(store, table.Name, revision)
	}, getMembership(store, table.Name).ColluderCount, GetClusterVersion(store))
}

// checkRevision refuses a model with columns, values or outcomes that too few of its publishers hold.
func (c RegisterModel) checkRevision(store kv.Reader, sources []*protocol.Entry) error {
	if c.Revision == protocol.FirstRevision {
		return nil
	}
	held := map[string]protocol.SchemaRevision{}
	for _, source := range sources {
		// A sealed source lacks its revision, which is that of its generator.
		generator, _ := getArtifact(store, source.Site, source.GeneratorID)
		held[source.Site] = max(held[source.Site], generator.Revision)
	}
	if highest := protocol.SelectViewRevision(
		slices.Collect(maps.Values(held)), c.ColluderCount,
	); c.Revision < 2 || c.Revision > highest {
		return protocol.NewError(protocol.CodeInvalid, "the model has revision %d, but its publishers allow only %d",
			c.Revision, highest.GetNumber())
	}
	return nil
}

func listRevisionStatuses(store kv.Reader, table *protocol.Table) (statuses []protocol.RevisionStatus) {
	firstSiteCount := len(listCalibrations(store, table.Name, protocol.FirstRevision))
	openingSiteCount := protocol.GetOpeningSiteCount(firstSiteCount, getMembership(store, table.Name).ColluderCount)
	for index, revision := range table.ListRevisions()[1:] {
		status := protocol.RevisionStatus{
			Revision: revision, IsCalibrated: table.LaterRevisions[index].IsCalibrated,
			Validators:          listValidators(store, table.Name, revision),
			CalibratedSiteCount: len(listCalibrations(store, table.Name, revision)),
			// A calibration batch needs a panel too.
			OpeningSiteCount: max(openingSiteCount, panel.MinScoreCount+1),
		}
		if status.IsCalibrated {
			status.OpeningSiteCount = min(
				status.OpeningSiteCount,
				max(status.CalibratedSiteCount, panel.MinScoreCount+1),
			)
		}
		statuses = append(statuses, status)
	}
	return statuses
}
