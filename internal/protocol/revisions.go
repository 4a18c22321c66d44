package protocol

import (
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/format/check"
)

// AlterTable appends a revision to a table, unless the table has that schema already. It needs ClusterVersion5.
var AlterTable = newOrderedEndpoint[AlterTableRequest, Alteration]("alter-table")

// AlterTableRequest holds the table's whole new schema.
type AlterTableRequest struct {
	Schema string `json:"schema"`
}

// Alteration describes one revision of a table.
type Alteration struct {
	Table string `json:"table"`
	// Revision counts from 1.
	Revision int    `json:"revision"`
	Schema   string `json:"schema"`
}

// SchemaRevision is the number of a table's revision, but zero for the first, so that the records of a table
// that was never altered omit it. A later revision has a greater value.
type SchemaRevision int

// FirstRevision is the schema with which a table was added.
const FirstRevision SchemaRevision = 0

// NewSchemaRevision takes a number that counts from 1.
func NewSchemaRevision(number int) SchemaRevision {
	if number == 1 {
		return FirstRevision
	}
	return SchemaRevision(number)
}

// GetNumber returns the number that users see.
func (r SchemaRevision) GetNumber() int { return max(int(r), 1) }

// DescribeTable names the revision of table, or only the table if r is the first.
func (r SchemaRevision) DescribeTable(table string) string {
	if r == FirstRevision {
		return "table " + table
	}
	return fmt.Sprintf("revision %d of table %s", r, table)
}

// TableRevision holds the fields of a Table that differ between its revisions. Each revision also has its own
// validators and calibrations, because only a reference of that revision can judge its columns.
type TableRevision struct {
	Schema               string         `json:"schema"`
	IsCalibrated         bool           `json:"is_calibrated,omitempty"`
	ReferenceThresholds  []float64      `json:"reference_thresholds,omitempty"`
	InspectionThresholds []float64      `json:"inspection_thresholds,omitempty"`
	Exemptions           []check.Effect `json:"exemptions,omitempty"`
}

// ListRevisions returns the revisions of t, from the first.
func (t *Table) ListRevisions() []SchemaRevision {
	revisions := make([]SchemaRevision, 1+len(t.LaterRevisions))
	for index := range revisions {
		revisions[index] = NewSchemaRevision(index + 1)
	}
	return revisions
}

// SelectRevision returns a copy of t that has the schema and the calibration of revision, and no LaterRevisions.
func (t *Table) SelectRevision(revision SchemaRevision) (Table, error) {
	selected := *t
	selected.LaterRevisions = nil
	if revision == FirstRevision {
		return selected, nil
	}
	if revision < 2 || int(revision) > 1+len(t.LaterRevisions) {
		return selected, NewError(CodeNotFound, "table %s has no revision %d; its newest is %d",
			t.Name, revision, 1+len(t.LaterRevisions))
	}
	later := &t.LaterRevisions[revision-2]
	selected.Schema, selected.IsCalibrated, selected.Exemptions = later.Schema, later.IsCalibrated, later.Exemptions
	selected.ReferenceThresholds, selected.InspectionThresholds = later.ReferenceThresholds, later.InspectionThresholds
	return selected, nil
}

// FindRevision returns the result of SelectRevision for the named table.
func (d *Directory) FindRevision(name string, revision SchemaRevision) (*Table, error) {
	table, err := d.FindTable(name)
	if err != nil {
		return nil, err
	}
	selected, err := table.SelectRevision(revision)
	return &selected, err
}

// CalibrateRevisions is CalibrateThresholds for every revision. It does not modify the slices that t had.
// From ClusterVersion6, an open revision stays open while it has the sites that the first revision needs, so the caller
// must repeat the call after every change of colluderCount or of a revision's sites.
func (t *Table) CalibrateRevisions(
	listCalibrations func(SchemaRevision) []Calibration, colluderCount int, version ClusterVersion,
) {
	t.CalibrateRevisionsFromSets(func(revision SchemaRevision) *CalibrationSet {
		return NewCalibrationSet(listCalibrations(revision))
	}, colluderCount, version)
}

// CalibrateRevisionsFromSets is CalibrateRevisions for a caller that maintains the sets.
func (t *Table) CalibrateRevisionsFromSets(
	getSet func(SchemaRevision) *CalibrationSet, colluderCount int, version ClusterVersion,
) {
	first := getSet(FirstRevision)
	t.calibrateFromSet(first, colluderCount)
	t.LaterRevisions = slices.Clone(t.LaterRevisions)
	for index, later := range t.LaterRevisions {
		set, calibrated := getSet(NewSchemaRevision(index+2)), *t
		calibrated.calibrateFromSet(set, colluderCount)
		isOpen := set.siteCount >= GetOpeningSiteCount(first.siteCount, colluderCount) ||
			(version >= ClusterVersion6 && later.IsCalibrated && calibrated.IsCalibrated)
		t.LaterRevisions[index] = TableRevision{
			Schema: later.Schema, IsCalibrated: isOpen,
			ReferenceThresholds: calibrated.ReferenceThresholds, InspectionThresholds: calibrated.InspectionThresholds,
			Exemptions: calibrated.Exemptions,
		}
	}
}

// GetOpeningSiteCount returns the number of calibrated sites with which a later revision opens, given that
// of the first. Colluders who move to it first are then no larger a part of it than they may be of a view. Nor can
// they stall its panels by silence, except in an alliance so small that this would take nearly every site.
func GetOpeningSiteCount(firstSiteCount, colluderCount int) int {
	// A verdict needs the publisher and five validators.
	const honestSiteCount, maxLateSiteCount = 6, 2
	return max(
		2*colluderCount+1,
		min(GetMinPublisherCount(colluderCount), firstSiteCount),
		min(honestSiteCount+colluderCount, firstSiteCount-maxLateSiteCount),
	)
}

// SelectViewRevision takes each publisher's highest revision, and returns the highest that a view may have. Enough
// publishers for a view of their own must hold it.
func SelectViewRevision(held []SchemaRevision, colluderCount int) SchemaRevision {
	if index := len(held) - GetMinPublisherCount(colluderCount); index >= 0 {
		return slices.Sorted(slices.Values(held))[index]
	}
	return FirstRevision
}

// RevisionStatus is the progress of a later revision.
type RevisionStatus struct {
	Revision SchemaRevision `json:"revision"`
	// IsCalibrated reports whether the revision takes releases.
	IsCalibrated        bool     `json:"is_calibrated"`
	Validators          []string `json:"validators"`
	CalibratedSiteCount int      `json:"calibrated_site_count"`
	// OpeningSiteCount is the number of sites that must train on it first.
	OpeningSiteCount int `json:"opening_site_count"`
}
