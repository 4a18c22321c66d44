// Package population makes differing hospitals from public or simulated records, for evaluations.
package population

import (
	"cmp"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// Split selects one of the disjoint parts of a site's patients.
type Split int

// A site has heldOutDivisor Training patients for each HeldOut one.
const (
	Training Split = iota
	HeldOut

	heldOutDivisor = 4
)

const defaultScanPatientCount = 40_000

// Population supplies the patients of each site. Training, held-out and test patients are disjoint.
type Population struct {
	Schema *schema.Schema
	// Key identifies the results of DrawPatients, for a cache.
	Key digest.Digest
	// DrawPatients returns a new copy of the same patients on every call.
	DrawPatients func(site int, split Split) *dataset.Dataset
	// TestRows is nil for scans. The caller must not modify it.
	TestRows *batch.Batch
}

// Options selects the sites of a Population.
type Options struct {
	// PatientCount is the number of training patients at each site. If it is 0, a site has 40,000 scans,
	// or a number of rows that differs between sites.
	PatientCount int
	// Seed selects other patients.
	Seed uint16
}

// Simulate returns the simulator's sites. By default, a table's have 16,000 to 40,000 training patients.
func Simulate(tableSchema *schema.Schema, options Options) *Population {
	const testSiteCount, testPatientCount = 60, 300
	p := &Population{Schema: tableSchema, Key: computeKey(tableSchema, options, nil)}
	firstSeed := 1 + uint64(options.Seed)
	p.DrawPatients = func(site int, split Split) *dataset.Dataset {
		defaultCount := defaultScanPatientCount
		if tableSchema.Kind == schema.KindTable {
			defaultCount = 16_000 + 4000*(site%7)
		}
		return simulator.Simulate(
			tableSchema,
			firstSeed+uint64(split),
			site,
			options.countPatients(split, defaultCount),
		)
	}
	if tableSchema.Kind == schema.KindTable {
		var tables [][][]byte
		for site := range testSiteCount {
			tables = append(tables, simulator.Simulate(tableSchema, firstSeed+2, site, testPatientCount).Columns)
		}
		p.TestRows = ConcatenateRows(tableSchema, tables...)
	}
	return p
}

// Resample makes sites from real hospitals by skewed resampling with replacement, so they are more alike
// than independent hospitals would be. It assigns the hospitals to sites in turn. Each row must be one patient.
func Resample(hospitals []*dataset.Dataset, options Options) *Population {
	p := &Population{Schema: hospitals[0].Schema, Key: computeKey(hospitals[0].Schema, options, hospitals)}
	if p.Schema.Kind == schema.KindTable {
		p.DrawPatients, p.TestRows = resampleTables(hospitals, options)
		return p
	}
	p.DrawPatients = func(site int, split Split) *dataset.Dataset {
		patientCount := options.countPatients(split, defaultScanPatientCount)
		return resampleScans(hospitals[site%len(hospitals)], int(options.Seed)+site, split, patientCount)
	}
	return p
}

func (o Options) countPatients(split Split, defaultCount int) int {
	count := cmp.Or(o.PatientCount, defaultCount)
	if split == HeldOut {
		return count / heldOutDivisor
	}
	return count
}

func computeKey(tableSchema *schema.Schema, options Options, hospitals []*dataset.Dataset) digest.Digest {
	parts := []any{tableSchema.Digest(), options}
	for _, hospital := range hospitals {
		for _, cells := range hospital.Columns {
			parts = append(parts, digest.Sum(cells))
		}
	}
	return digest.Sum(codec.Marshal(parts))
}

// ConcatenateRows copies tables, which are given as lists of columns, into one.
func ConcatenateRows(tableSchema *schema.Schema, tables ...[][]byte) *batch.Batch {
	rowCount := 0
	for _, columns := range tables {
		rowCount += len(columns[max(tableSchema.LabelIndex(), 0)])
	}
	joined := batch.New(tableSchema, rowCount)
	for column, remaining := range joined.Columns {
		for _, columns := range tables {
			remaining = remaining[copy(remaining, columns[column]):]
		}
	}
	return joined
}

// SelectRows copies the given rows of a table's columns.
func SelectRows(columns [][]byte, rows []int) [][]byte {
	selected := make([][]byte, len(columns))
	for column, codes := range columns {
		selected[column] = make([]byte, len(rows))
		for index, row := range rows {
			selected[column][index] = codes[row]
		}
	}
	return selected
}
