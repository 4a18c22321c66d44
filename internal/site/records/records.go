// Package records reads a hospital's files onto the grid of a public schema. It is the only
// package that opens patient records, and it has no network code.
//
// Differential privacy assumes that one patient affects only that patient's rows. So a row depends
// only on the schema, the mapping, the header and the records of its own patient; and a bad record
// is counted in the local Report, never returned as an error.
package records

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/site/records/source"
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
	return ReadFiles(tableSchema, []string{path}, options)
}

// ReadFiles is Read for an export that is split into several files. Each has its own header, and a
// patient may appear in any of them.
func ReadFiles(tableSchema *schema.Schema, paths []string, options Options) (*dataset.Dataset, *Report, error) {
	return readExport(tableSchema, paths, options, false)
}

// ReadUsableFiles is ReadFiles, except that it skips and reports the files whose header does not fit the
// mapping, unless all are such. A file may hold one patient, who must not decide whether a fit runs.
func ReadUsableFiles(tableSchema *schema.Schema, paths []string, options Options) (*dataset.Dataset, *Report, error) {
	return readExport(tableSchema, paths, options, true)
}

func readExport(
	tableSchema *schema.Schema, paths []string, options Options, skipsFiles bool,
) (*dataset.Dataset, *Report, error) {
	if err := validatePaths(paths); err != nil {
		return nil, nil, err
	}
	reader := &exportReader{mapping: options.Mapping, joins: joinCache{}, rows: newCollector(tableSchema)}
	if source.IsFHIR(paths[0]) {
		in := &input{schema: tableSchema, mapping: options.Mapping.applyDefaults(tableSchema, paths[0])}
		file := &source.Table{Format: source.FormatFHIR}
		normalizePatient := func(id string) string {
			return cmp.Or(in.parseJoinKey(source.FHIRPatient, source.Cell{Text: id}, file), id)
		}
		var err error
		if reader.revisions, err = source.IndexRevisions(paths, normalizePatient); err != nil {
			return nil, nil, err
		}
	}
	for _, path := range paths {
		if len(paths) > 1 {
			reader.rows.startFile(path)
		}
		if err := reader.readFile(path); err != nil {
			return nil, nil, err
		}
		if len(reader.skipped) == len(paths) || (reader.skipped != nil && !skipsFiles) {
			return nil, nil, reader.skipped[0].cause
		}
	}
	skippedPatientCount, err := countSkippedPatients(reader.skipped)
	if err != nil {
		return nil, nil, err
	}
	for _, file := range reader.skipped {
		reader.rows.issues.addIssue(IssueSkippedFile, "", 0, file.cause.Error())
	}
	data, report := reader.rows.finishDataset(reader.joins)
	report.Losses.SkippedPatientCount = skippedPatientCount
	report.Format = reader.format
	return data, report, nil
}

// exportReader holds what the files of one export share.
type exportReader struct {
	mapping   Mapping
	joins     joinCache
	revisions source.Revisions
	rows      *collector
	skipped   []skippedFile
	// format is that of the first file.
	format source.Format
	// checkedSources holds the names that reportAmbiguousSources has checked.
	checkedSources []string
	tableLogs      source.TableLogCache
}

func (r *exportReader) readFile(path string) error {
	tableSchema := r.rows.data.Schema
	in := &input{schema: tableSchema, mapping: r.mapping.applyDefaults(tableSchema, path),
		fieldsByName: map[string]field{}, tableLogs: &r.tableLogs}
	if err := in.mapping.validate(tableSchema); err != nil {
		return fmt.Errorf("invalid mapping: %w", err)
	}
	defer in.closeFiles()
	encoder, err := in.openEncoder(path, r.revisions)
	if err != nil {
		r.skipped = append(
			r.skipped,
			skippedFile{&input{schema: tableSchema, mapping: in.mapping, isSkipped: true}, path, err},
		)
		return nil
	}
	encoder.reportHeaderUnits(r.rows.issues)
	encoder.reportAmbiguousClassIndexes(r.rows.issues)
	r.reportAmbiguousSources(in)
	in.binaryKeys = &r.rows.binaryKeys
	in.binaryKeys.patientField = in.mapping.PatientID
	if err := in.loadJoins(r.joins, r.rows.issues); err != nil {
		return err
	}
	if err := collectRows(encoder, r.rows); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	r.format = cmp.Or(r.format, in.files[0].Format)
	return nil
}

// reportAmbiguousSources reports each source that selects a default array, but may be a misspelled joined field. One
// patient's file can cause the issue, so it must change neither a row nor Losses.
func (r *exportReader) reportAmbiguousSources(in *input) {
	for _, name := range in.fallbackSources {
		if slices.Contains(r.checkedSources, name) {
			continue
		}
		r.checkedSources = append(r.checkedSources, name)
		if unmapped := in.findUnmappedJoinedField(); unmapped != "" {
			r.rows.issues.addIssue(IssueAmbiguousSource, name, 0, unmapped)
		}
	}
}

// openEncoder reads only headers.
func (in *input) openEncoder(path string, revisions source.Revisions) (*blockEncoder, error) {
	if err := in.openFiles(path, revisions); err != nil {
		isFallback := func(name string) bool { return slices.Contains(in.fallbackSources, name) }
		if missing, isMissing := errors.AsType[*source.MissingColumnsError](err); isMissing &&
			slices.ContainsFunc(missing.Names, isFallback) {
			return nil, fmt.Errorf("%w; to read the array images or labels, set source to that name", err)
		}
		return nil, err
	}
	encoder, err := newBlockEncoder(in.schema, in)
	if err != nil {
		return nil, fmt.Errorf("map %s to table %q: %w", path, in.schema.Name, err)
	}
	return encoder, nil
}

// maxQueuedCellBytes bounds the image files of a Parquet input in memory, whatever the number of cores.
const maxQueuedCellBytes = 128 << 20

// collectRows encodes blocks on all cores and collects them in file order. The capacity of the
// queue bounds the blocks in memory.
func collectRows(encoder *blockEncoder, rows *collector) error {
	rowLimit := maxRowCount
	declaredRowCount := encoder.files[0].RowCount
	if encoder.schema.HasImages() {
		rowLimit = maxScanCount
	}
	if encoder.mapping.isGrouped() {
		declaredRowCount = 0
	}
	if err := checkRowCount(rows.data.RowCount()+min(declaredRowCount, rowLimit+1), rowLimit); err != nil {
		return err
	}
	rows.prepareColumns(encoder.cellEncoders, declaredRowCount)
	queue := make(chan chan *encodedBlock, runtime.GOMAXPROCS(0))
	cellMemory := semaphore.NewWeighted(maxQueuedCellBytes)
	group, ctx := errgroup.WithContext(context.Background())
	group.Go(func() error {
		defer close(queue)
		return encoder.readBlocks(func(decode func() *source.Block) error {
			var size int64
			if encoder.schema.HasImages() && encoder.files[0].Format == source.FormatParquet {
				decode = sync.OnceValue(decode) // The block's images are already in memory.
				size = min(decode().CountTextBytes(), maxQueuedCellBytes)
			}
			if err := cellMemory.Acquire(ctx, size); err != nil {
				return err
			}
			result := make(chan *encodedBlock, 1)
			select {
			case queue <- result:
				go func() {
					defer cellMemory.Release(size)
					result <- encoder.encodeBlock(decode())
				}()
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
	return group.Wait()
}

func checkRowCount(rowCount, limit int) error {
	if rowCount > limit {
		return fmt.Errorf("has more than the limit of %d rows; export fewer patients or a shorter period", limit)
	}
	return nil
}
