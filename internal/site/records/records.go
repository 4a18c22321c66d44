// Package records reads a hospital's files onto the grid of a public schema. It is the only
// package that opens patient records, and it has no network code.
//
// Differential privacy assumes that one patient affects only that patient's rows. So a row depends only on the
// schema, the mapping, the headers and the records of its own patient, unless that patient shares a key or an image
// with another. A doubt about headers, names or types is an error. A doubt about a record is never an error or a
// guess: its cell or row is omitted, and counted in the local Report. See journal/declared-input.md.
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
	// OmitsSharedImages omits the rows whose image another patient has, which a fit could not protect.
	OmitsSharedImages bool
	// HasDescriptors reads the descriptor columns of a texture, as published rows have them, instead of its images.
	HasDescriptors bool
	// HasSeededTies makes every read of a file without patient IDs round its ties alike. It is for public data only,
	// because one added patient then changes the codes of later ones.
	HasSeededTies bool

	// course is set while the steps of courses are read.
	course *schema.Course
	// rowLimit, if set, replaces maxRowCount.
	rowLimit int
}

// Read reads the CSV, Parquet, Excel, NumPy or FHIR file at path. An error means that the mapping,
// the header or the file as a whole is unusable; it quotes no record.
func Read(tableSchema *schema.Schema, path string, options Options) (*dataset.Dataset, *Report, error) {
	return ReadFiles(tableSchema, []string{path}, options)
}

// ReadFiles is Read for the result of Mapping.ListFiles. Each file has its own header, and a patient may appear in any.
func ReadFiles(tableSchema *schema.Schema, paths []string, options Options) (*dataset.Dataset, *Report, error) {
	if tableSchema.Texture() != nil && !options.HasDescriptors {
		data, report, err := ReadFiles(tableSchema.DeriveInputSchema(), paths, options)
		if err == nil {
			data.DescribeTextures(tableSchema)
		}
		return data, report, err
	}
	if tableSchema.Course() != nil {
		return readCourses(tableSchema, paths, options)
	}
	export := input{
		schema:      tableSchema,
		mapping:     options.Mapping.applyDefaults(tableSchema, paths[0]),
		hasSiblings: len(paths) > 1,
	}
	if err := export.mapping.validate(tableSchema); err != nil {
		return nil, nil, fmt.Errorf("invalid mapping: %w", err)
	}
	export.options = export.mapping.newSourceOptions(tableSchema)
	if err := export.indexRevisions(paths); err != nil {
		return nil, nil, err
	}
	rows := newCollector(tableSchema)
	rows.hasSeededTies = options.HasSeededTies
	rows.history = newHistoryLog(tableSchema, export.mapping)
	rows.steps = newStepLog(options.course)
	rows.rowLimit = cmp.Or(options.rowLimit, maxRowCount)
	if !export.mapping.isGrouped() {
		rows.checkRecordCount = func(limit int) error { return export.checkRecordCount(paths, limit) }
	}
	var format source.Format
	absentNames := export.mapping.listFields(tableSchema)
	for index, path := range paths {
		in := export
		in.fieldsByName = map[string]*field{}
		err := in.readFile(path, rows)
		if errors.Is(err, source.ErrEmptyFile) && in.files == nil && (format != "" || index < len(paths)-1) {
			rows.issues.addIssue(IssueEmptyFile, "", 0, path)
			continue
		} else if err != nil {
			return nil, nil, err
		}
		format = cmp.Or(format, in.files[0].Format)
		absentNames = slices.DeleteFunc(absentNames,
			func(name string) bool { return in.getField(name).absentCell.Doubt == 0 })
	}
	if len(absentNames) > 0 {
		return nil, nil, fmt.Errorf("in each of the %d files, %w", len(paths),
			&source.MissingColumnsError{Names: absentNames})
	}
	data, report := rows.finishDataset(options)
	report.Format = format
	return data, report, nil
}

// indexRevisions finds the latest copy of each Observation, if the files at paths are FHIR.
func (in *input) indexRevisions(paths []string) (err error) {
	for _, path := range paths {
		if source.IsFHIR(path) != source.IsFHIR(paths[0]) {
			return fmt.Errorf("only one of %s and %s is FHIR; add the other with the mapping's joins", paths[0], path)
		}
	}
	if source.IsFHIR(paths[0]) {
		in.options.Revisions, err = source.IndexRevisions(paths, in.options.FHIRKeys, func(id string) string {
			key, _ := in.parseKey(source.FHIRPatient, &source.Cell{Text: id}, &origin{})
			return cmp.Or(key, id)
		})
	}
	return err
}

func (in *input) readFile(path string, rows *collector) error {
	defer in.closeFiles()
	if err := in.openFiles(path); err != nil {
		return err
	}
	encoder, err := newFileEncoder(in)
	if err != nil {
		return fmt.Errorf("map %s to table %q: %w", path, in.schema.Name, err)
	}
	if err := encoder.loadJoins(rows); err != nil {
		return err
	}
	if err := collectRows(encoder, rows); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if in.hasSiblings {
		rows.removeRepeatedFile()
	}
	return nil
}

// maxQueuedCellBytes bounds the image files of a Parquet input in memory, whatever the number of cores.
const maxQueuedCellBytes = 128 << 20

// collectRows encodes blocks on all cores and collects them in file order. The capacity of the
// queue bounds the blocks in memory.
func collectRows(encoder *fileEncoder, rows *collector) error {
	rowLimit := rows.rowLimit
	declaredRowCount := encoder.files[0].RowCount
	if encoder.schema.HasImages() {
		rowLimit = maxScanCount / encoder.getChannelCount()
	}
	if encoder.mapping.isGrouped() {
		declaredRowCount = 0
	}
	if err := checkRowCount(rows.data.RowCount()+min(declaredRowCount, rowLimit+1), rowLimit); err != nil {
		return err
	}
	rows.startFile(encoder, declaredRowCount)
	queue := make(chan chan *encodedBlock, runtime.GOMAXPROCS(0))
	cellMemory := semaphore.NewWeighted(maxQueuedCellBytes)
	group, ctx := errgroup.WithContext(context.Background())
	group.Go(func() error {
		defer close(queue)
		filler := cellFiller{input: encoder.input, carried: make([]source.Cell, len(encoder.mapping.FillDown))}
		main := encoder.files[0]
		return encoder.readBlocks(main.Table, main.fields, func(decode func() *source.Block) error {
			size := int64(0)
			if encoder.mapping.FillDown != nil { // A block then depends on the one before.
				decode = sync.OnceValue(decode)
				filler.fillBlock(decode())
			}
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
			if check := rows.checkRecordCount; check != nil && rows.data.RowCount() > rowLimit/countedInputDivisor {
				rows.checkRecordCount = nil
				if err := check(rowLimit); err != nil {
					return fmt.Errorf("the input %w", err)
				}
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
