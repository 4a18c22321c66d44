// Package records reads a hospital's files onto the grid of a public schema. It is the only
// package that opens patient records, and it has no network code.
//
// Differential privacy assumes that one patient affects only that patient's rows. So a row depends
// only on the schema, the mapping, the header and the records of its own patient; and a bad record
// is counted in the local Report, never returned as an error.
package records

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/dataset"
	"cirrus.example/cirrus/internal/records/source"
	"cirrus.example/cirrus/internal/schema"
)

// Limits of a dataset, which is held in memory at one byte per cell or pixel.
const (
	maxRowCount  = 100_000_000
	maxScanCount = 10_000_000
)

// Options configures Read. The zero value reads a file whose columns have the schema's names.
type Options struct {
	Mapping Mapping
}

// Read reads the CSV, Parquet, Excel, NumPy or FHIR file at path. An error means that the mapping,
// the header or the file as a whole is unusable; it quotes no record.
func Read(tableSchema *schema.Schema, path string, options Options) (*dataset.Dataset, *Report, error) {
	in := &input{mapping: options.Mapping.applyDefaults(tableSchema, path), fieldsByName: map[string]field{}}
	if err := in.mapping.validate(tableSchema); err != nil {
		return nil, nil, fmt.Errorf("invalid mapping: %w", err)
	}
	defer in.close()
	if err := in.open(tableSchema, path); err != nil {
		return nil, nil, err
	}
	encoder, err := newBlockEncoder(tableSchema, in)
	if err != nil {
		return nil, nil, fmt.Errorf("map %s to table %q: %w", path, tableSchema.Name, err)
	}
	issues := issueLog{}
	if err := in.loadJoins(issues); err != nil {
		return nil, nil, err
	}
	data, err := collectRows(encoder, issues)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	report := issues.buildReport()
	report.Format, report.RowCount, report.PatientCount = in.files[0].Format, data.RowCount(), data.PatientCount
	return data, report, nil
}

// collectRows encodes blocks on all cores and collects them in file order. The capacity of the
// queue bounds the blocks in memory.
func collectRows(encoder *blockEncoder, issues issueLog) (*dataset.Dataset, error) {
	rowLimit, declaredRowCount := maxRowCount, encoder.files[0].RowCount
	if encoder.schema.Kind == schema.KindScan {
		rowLimit = maxScanCount
	}
	if encoder.mapping.isGrouped() {
		declaredRowCount = 0
	}
	if err := checkRowCount(declaredRowCount, rowLimit); err != nil {
		return nil, err
	}
	rows := newCollector(encoder, declaredRowCount, issues)
	queue := make(chan chan *encodedBlock, runtime.GOMAXPROCS(0))
	group, ctx := errgroup.WithContext(context.Background())
	group.Go(func() error {
		defer close(queue)
		return encoder.readBlocks(func(decode func() *source.Block) error {
			result := make(chan *encodedBlock, 1)
			select {
			case queue <- result:
				go func() { result <- encoder.encodeBlock(decode()) }()
			case <-ctx.Done():
			}
			return ctx.Err()
		})
	})
	group.Go(func() error {
		for result := range queue {
			rows.addBlock(<-result)
			if err := checkRowCount(rows.data.RowCount(), rowLimit); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return rows.finishDataset(), nil
}

func checkRowCount(rowCount, limit int) error {
	if rowCount > limit {
		return fmt.Errorf("has more than the limit of %d rows; export fewer patients or a shorter period", limit)
	}
	return nil
}
