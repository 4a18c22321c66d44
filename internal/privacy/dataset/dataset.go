// Package dataset holds real patient rows in memory, for the duration of a private fit.
// It has no encoding, so that real rows cannot be stored or sent by mistake.
package dataset

import "cirrus.example/cirrus/internal/format/schema"

// Dataset is a set of real rows on a schema's grid. A patient may have any number of rows: each
// private fit bounds their contribution itself.
type Dataset struct {
	Schema *schema.Schema
	// Columns[i] holds one cell of Schema.Columns[i] for each row. No label is missing.
	Columns [][]byte
	// Patients holds each row's patient index, which is below PatientCount. Rows are in input
	// order, so one patient's rows need not be adjacent.
	Patients     []uint32
	PatientCount int
	// PatientIDs holds each patient's identifier, for the split into training and held-out
	// patients. It is nil if the input has none.
	PatientIDs []string
}

// RowCount returns the number of rows, which is private.
func (d *Dataset) RowCount() int { return len(d.Patients) }

// Labels returns each row's class index.
func (d *Dataset) Labels() []byte { return d.Columns[d.Schema.LabelIndex()] }

// Pixels returns the concatenated images of a scan dataset.
func (d *Dataset) Pixels() []byte { return d.Columns[d.Schema.ImageIndex()] }
