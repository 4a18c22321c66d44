// Package batch defines the fixed-layout matrix of synthetic codes that a site uploads.
//
// The layout has no free-form field, so it can carry nothing but cells:
//
//	"CRB" | version (1 byte) | row count (uint32, little-endian) | schema digest | columns in order
//
// In memory, a scan has all its pixels. An Upload of compact scans has a record in their place.
package batch

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/bitset"
)

const (
	// MaxRowCount is the largest batch that the exchange accepts.
	MaxRowCount = 100_000
	// DefaultRowCount is the batch size for which screening is calibrated.
	DefaultRowCount = 20_000
	// DefaultMinRowCount is the smallest batch that a table accepts by default. Every check needs
	// evidence within one batch, so poison that is divided among small batches passes.
	DefaultMinRowCount = 10_000

	signature    = "CRB\x01"
	digestOffset = len(signature) + 4
	headerSize   = digestOffset + len(digest.Digest{})
)

// Batch holds synthetic rows, column by column. Real rows are a dataset.Dataset, never a Batch.
type Batch struct {
	Schema   *schema.Schema
	RowCount int
	// Columns[i] holds RowCount cells of Schema.Columns[i]. The slices alias Bytes: write their
	// elements, and never replace them.
	Columns [][]byte
	// ImageRecords holds the compact records from which ParseUpload decoded the pixels, or nil.
	ImageRecords []byte
	// CourseIDs holds the IDs that selected rows have in their source. It is nil in a whole batch, whose cells
	// determine its IDs. See batchfile.ListCourseIDs.
	CourseIDs []int64

	encoded []byte
}

// ComputeSize returns the encoded size of a batch of rowCount rows, in bytes.
func ComputeSize(tableSchema *schema.Schema, rowCount int) int {
	return headerSize + rowCount*ComputeRowSize(tableSchema)
}

// ComputeRowSize returns the size of one row's cells, in bytes.
func ComputeRowSize(tableSchema *schema.Schema) (size int) {
	for index := range tableSchema.Columns {
		size += tableSchema.Columns[index].CellSize()
	}
	return size
}

// New returns a batch in which every code is zero.
func New(tableSchema *schema.Schema, rowCount int) *Batch {
	return newInBuffer(tableSchema, rowCount, make([]byte, ComputeSize(tableSchema, rowCount)))
}

// NewPooled returns a batch with arbitrary cells, so the caller must overwrite every one. Its
// Bytes may be passed to bufferpool.Put.
func NewPooled(tableSchema *schema.Schema, rowCount int) *Batch {
	return newInBuffer(tableSchema, rowCount, bufferpool.Get(ComputeSize(tableSchema, rowCount)))
}

func newInBuffer(tableSchema *schema.Schema, rowCount int, encoded []byte) *Batch {
	writeHeader(encoded, tableSchema, rowCount)
	return sliceColumns(tableSchema, rowCount, encoded)
}

func writeHeader(encoded []byte, tableSchema *schema.Schema, rowCount int) {
	schemaDigest := tableSchema.Digest()
	copy(encoded, signature)
	binary.LittleEndian.PutUint32(encoded[len(signature):], uint32(rowCount))
	copy(encoded[digestOffset:], schemaDigest[:])
}

// Parse validates untrusted bytes and returns a batch that aliases them.
func Parse(tableSchema *schema.Schema, encoded []byte) (*Batch, error) {
	rowCount, err := parseHeader(tableSchema, encoded, ComputeSize)
	if err != nil {
		return nil, err
	}
	parsed := sliceColumns(tableSchema, rowCount, encoded)
	if err := parsed.ValidateCodes(); err != nil {
		return nil, err
	}
	return parsed, nil
}

// parseHeader also checks that encoded has the size that computeSize gives for its rows.
func parseHeader(
	tableSchema *schema.Schema, encoded []byte, computeSize func(*schema.Schema, int) int,
) (rowCount int, _ error) {
	if len(encoded) < headerSize || string(encoded[:len(signature)]) != signature {
		return 0, fmt.Errorf("batch does not start with a %d-byte version 1 header", headerSize)
	}
	if digest.Digest(encoded[digestOffset:headerSize]) != tableSchema.Digest() {
		return 0, fmt.Errorf("batch was encoded for a schema other than that of table %q", tableSchema.Name)
	}
	rowCount = int(binary.LittleEndian.Uint32(encoded[len(signature):]))
	if rowCount < 1 || rowCount > MaxRowCount {
		return 0, fmt.Errorf("batch has %d rows; expected 1 to %d", rowCount, MaxRowCount)
	}
	if expected := computeSize(tableSchema, rowCount); len(encoded) != expected {
		return 0, fmt.Errorf("batch has %d bytes; expected %d for %d rows", len(encoded), expected, rowCount)
	}
	return rowCount, nil
}

func sliceColumns(tableSchema *schema.Schema, rowCount int, encoded []byte) *Batch {
	columns := make([][]byte, len(tableSchema.Columns))
	remaining := encoded[headerSize:]
	for index := range columns {
		size := rowCount * tableSchema.Columns[index].CellSize()
		columns[index] = remaining[:size:size]
		remaining = remaining[size:]
	}
	return &Batch{Schema: tableSchema, RowCount: rowCount, Columns: columns, encoded: encoded}
}

// ValidateCodes checks that every code is on its column's grid, that no outcome is missing, and that courses are valid.
func (b *Batch) ValidateCodes() error { return b.validateCodes(true) }

// ValidateViewCodes is ValidateCodes for a consensus view, in which a stratum may lack an outcome.
func (b *Batch) ValidateViewCodes() error { return b.validateCodes(false) }

func (b *Batch) validateCodes(requiresOutcomes bool) error {
	for index, codes := range b.Columns {
		column := &b.Schema.Columns[index]
		if column.Type == schema.TypeImage {
			continue
		}
		maxCode := column.MissingCode()
		if requiresOutcomes && b.Schema.IsOutcome(index) {
			maxCode--
		}
		if maxCode == math.MaxUint8 || len(codes) == 0 {
			continue
		}
		if _, greatest := bitset.FindBounds(codes); greatest > maxCode {
			row := slices.IndexFunc(codes, func(code byte) bool { return code > maxCode })
			return fmt.Errorf("column %q has unknown code %d in row %d; the largest is %d",
				column.Name, codes[row], row, maxCode)
		}
	}
	if b.Schema.Course() != nil {
		return b.checkCourses()
	}
	return nil
}

// Bytes returns the encoded batch without copying it.
func (b *Batch) Bytes() []byte { return b.encoded }

// Labels returns each row's class index.
func (b *Batch) Labels() []byte { return b.Columns[b.Schema.LabelIndex()] }

// Pixels returns the concatenated images of a scan batch.
func (b *Batch) Pixels() []byte { return b.Columns[b.Schema.ImageIndex()] }
