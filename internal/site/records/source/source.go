// Package source streams CSV, Parquet, Excel, NumPy and FHIR files as blocks of untyped cells.
//
// A file's format and dialect are chosen from its name, signature and header, never from its
// records. A malformed record is skipped and counted; only damage to the file is an error.
package source

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go"
)

// Format is the name of a file format.
type Format string

// The supported formats.
const (
	FormatCSV     Format = "CSV"
	FormatParquet Format = "Parquet"
	FormatExcel   Format = "Excel"
	FormatNumPy   Format = "NumPy"
	FormatFHIR    Format = "FHIR"
)

const (
	// A block ends at blockRowCount rows or, in a text file, after blockSize bytes.
	blockRowCount = 2048
	blockSize     = 1 << 20
	// maxColumnarBlockSize bounds a block of rows that hold whole image files.
	maxColumnarBlockSize = 16 << 20
	// The bits of a significand.
	float16Precision = 11
	float32Precision = 24
)

// unsupportedExtensions would otherwise be reported as CSV files with a wrong header or encoding.
var unsupportedExtensions = strings.Fields(".zip .7z .bz2 .xz .zst .ods .xml .feather .arrow .sas7bdat .xpt " +
	".sav .dta .rds .npy .dcm")

// Cell is a typed number, or else text or bytes. The zero value is blank.
type Cell struct {
	Text     string
	Number   float64
	IsNumber bool
	// IsTime marks a typed date or timestamp, whose Text is in ISO 8601.
	IsTime bool
	// IsDate marks a typed date without a time of day.
	IsDate bool
	// IsDuration marks a typed duration, whose Number is in seconds. A workbook's Text is its stored number of days.
	IsDuration bool
	// IsRounded marks a number so large that its narrow type cannot tell it from the next integer.
	IsRounded bool
	// HasAlternatives marks a Text that joins several codes of one concept with AlternativeSeparator.
	HasAlternatives bool
	// HasDecimalPoint marks a workbook's Text such as 1.50: a number with that decimal mark, or a code with its zeros.
	HasDecimalPoint bool
	// IsBoolean marks a boolean of a workbook or a NumPy array. Number is 1 or 0.
	IsBoolean bool
	// Epoch is set in the cells of a workbook.
	Epoch Epoch
	// Doubt is set if the cell's value is unknown, although it is not missing. Text may then describe the cause.
	Doubt Doubt
}

// Doubt is the reason why a cell has no usable value.
type Doubt uint8

// The doubts. The zero value is none.
const (
	// DoubtFormula marks a formula whose stored result is absent or may be a placeholder.
	DoubtFormula Doubt = iota + 1
	// DoubtVisit marks a FHIR reference that does not identify its Encounter.
	DoubtVisit
	// DoubtObsolete marks a FHIR Observation that was deleted or moved to another subject.
	DoubtObsolete
	// DoubtRevision marks a FHIR Observation whose latest copies disagree.
	DoubtRevision
	// DoubtConflict marks a field in which the joined rows of one key disagree.
	DoubtConflict
	// DoubtAbsent marks a field that only other input files have.
	DoubtAbsent
)

// AlternativeSeparator is a tab, which a FHIR code cannot contain.
const AlternativeSeparator = "\t"

func (c Cell) String() string {
	if c.IsNumber {
		return strconv.FormatFloat(c.Number, 'f', -1, 64)
	}
	return c.Text
}

// IsBlank reports whether the cell holds nothing but white space.
func (c Cell) IsBlank() bool { return !c.IsNumber && c.Doubt == 0 && strings.TrimSpace(c.Text) == "" }

func newFloatCell(value float64) Cell {
	if math.IsNaN(value) {
		return Cell{}
	}
	return Cell{Number: value, IsNumber: true}
}

// newNarrowFloatCell is newFloatCell for a type whose significand has precision bits.
func newNarrowFloatCell(value float32, precision int) Cell {
	cell := newFloatCell(float64(value))
	cell.IsRounded = math.Abs(cell.Number) >= math.Ldexp(1, precision)
	return cell
}

// FormatUUID returns the text form of a UUID's bytes. Any other length is returned unchanged.
func FormatUUID(encoded string) string {
	if len(encoded) != 16 {
		return encoded
	}
	return fmt.Sprintf("%x-%x-%x-%x-%x", encoded[:4], encoded[4:6], encoded[6:8], encoded[8:10], encoded[10:])
}

// newIntegerCell uses text where a float64 would merge neighboring identifiers.
func newIntegerCell[T int64 | uint64](value T) Cell {
	if number := float64(value); -1<<53 < number && number < 1<<53 {
		return newFloatCell(number)
	}
	return Cell{Text: fmt.Sprint(value)}
}

// Block is a run of consecutive records.
type Block struct {
	// Columns holds the cells of each requested field.
	Columns [][]Cell
	// Lines holds each row's one-based line or row number in the file.
	Lines []int
	// Malformed holds the records that could not be parsed, and Ignored the lines and FHIR resources that hold none.
	Malformed, Ignored []SkippedRecord
	// Quoted holds a CSV record once for each line that its stray quotes may have made part of a field.
	Quoted []SkippedRecord
	// TrailingRows holds the ascending indexes of the CSV rows that end with a separator which the header lacks.
	TrailingRows []int
	// TrailingValues holds all fields of each of TrailingRows, including the blank one after that separator.
	TrailingValues [][]string
	// RecordNumbers holds the medical record numbers of FHIR Patients.
	RecordNumbers []RecordNumber
	// CodeSystems holds the system of each row's coding, in a file of FHIR Observations.
	CodeSystems []string
}

// CountTextBytes returns the total length of the cells' text.
func (b *Block) CountTextBytes() (size int64) {
	for _, cells := range b.Columns {
		for _, cell := range cells {
			size += int64(len(cell.Text))
		}
	}
	return size
}

// SkippedRecord is a record that gives no row.
type SkippedRecord struct {
	Line  int
	Cause string
}

func newBlock(fieldCount, rowCapacity int) *Block {
	block := &Block{Columns: make([][]Cell, fieldCount), Lines: make([]int, 0, rowCapacity)}
	for index := range block.Columns {
		block.Columns[index] = make([]Cell, 0, rowCapacity)
	}
	return block
}

// appendRow appends the values at the indexes in fields. Those past the end are blank.
func (b *Block) appendRow(line int, values []string, fields []int) {
	b.Lines = append(b.Lines, line)
	for index, field := range fields {
		var cell Cell
		if field < len(values) {
			cell.Text = values[field]
		}
		b.Columns[index] = append(b.Columns[index], cell)
	}
}

// Options describes a file.
type Options struct {
	// Required holds the field names by which the header line is recognized.
	Required []string
	// Encoding is the character encoding of a text file with no byte order mark. The default is UTF-8.
	Encoding string
	// Sheet is the worksheet of a workbook. The default is the only one that has the Required names.
	Sheet string
	// Header names the fields of a CSV file or worksheet that has no header line.
	Header []string
	// Separator is the field separator of a CSV file that has no header line. The default is a comma.
	Separator string
	// HasRowNames marks a CSV file whose records start with a field that the header omits.
	HasRowNames bool
	// HasMultilineFields declares whether a quoted CSV field may span lines. If it is nil, one may unless its first and
	// last line are records of one patient, whose ID is in the field PatientID and is compared after NormalizeID.
	HasMultilineFields *bool
	PatientID          string
	NormalizeID        func(string) string
	// HasDecimalComma makes a workbook tell the number 1.234 from the text, at a cost in memory.
	HasDecimalComma bool
	// TrustsFormulas accepts every stored result of a workbook's formulas.
	TrustsFormulas bool
	// MarksDates makes a workbook set Cell.IsDate, at a cost in time.
	MarksDates bool
	// FHIRKeys resolves the references of a FHIR file, and Revisions selects the latest copy of each Observation.
	FHIRKeys  FHIRKeys
	Revisions *Revisions
	// IsJoined selects the Patient resources of a FHIR file, not its Observations.
	IsJoined bool
	// ImageField is the only field that may hold a list or an array of pixels.
	ImageField string
	// TextureChannelCount is positive if that image is a texture, whose array may have any texture.Shape.
	TextureChannelCount int
	// ArrayNames maps a field to the array that supplies it, if a NumPy file has no array with the field's name.
	ArrayNames map[string]string
	// TableLogs is shared by the files of one export. If it is nil, no log is searched for.
	TableLogs *TableLogs
}

// Table is an open file.
type Table struct {
	Format Format
	Header Header
	// Types holds the type of each Header index that needs a setting or a translation.
	Types map[int]FieldType
	// Separator is the field separator of a CSV file.
	Separator byte
	// RowCount is the number of rows that the file declares, or zero.
	RowCount int
	// ReadBlocks reads the fields at the given Header indexes, once. For each block in order, it
	// passes submit a function that finishes decoding it and may run on any goroutine.
	ReadBlocks func(fields []int, submit SubmitFunc) error

	closers []io.Closer
	// checkField is set for a format in which a field may have an unreadable type.
	checkField func(field int) error
	// rowSize is the mean size of a row in a columnar file, in bytes.
	rowSize int
	// imageFields index the columns of a columnar file whose cells can far exceed rowSize.
	imageFields []int
	// rowGroups is nil unless the file is Parquet.
	rowGroups []parquet.RowGroup
}

// FieldType is a type that does not determine the meaning of its values.
type FieldType int

// The field types. The zero value is any other.
const (
	// TypeBinary is Parquet's byte array without a logical type.
	TypeBinary FieldType = iota + 1
	// TypeInstant is a timestamp in UTC whose local time zone is unknown.
	TypeInstant
	// TypeNumberArray and TypeBooleanArray are NumPy arrays, which as labels hold class indexes.
	TypeNumberArray
	TypeBooleanArray
	// TypeDuration is a Parquet duration, interval or time of day, which needs a column with a unit of time.
	TypeDuration
)

// SubmitFunc receives the decoder of one block. An error stops the read.
type SubmitFunc func(decode func() *Block) error

// Open opens the file at path and reads its header.
func Open(path string, options Options) (*Table, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	table := &Table{closers: []io.Closer{file}, Types: map[int]FieldType{}}
	partitions := listPartitionFields(path)
	storedOptions := options
	storedOptions.Required = slices.DeleteFunc(slices.Clone(options.Required), func(name string) bool {
		return slices.ContainsFunc(partitions,
			func(field virtualField) bool { return Header{field.name}.Find(name) != nil })
	})
	if err = table.openFormat(file, storedOptions); err == nil {
		for _, partition := range partitions {
			table.addVirtualField(partition)
		}
		err = table.Header.requireNames(options.Required)
	}
	if err != nil && table.Format == FormatFHIR {
		err = fmt.Errorf("is read as FHIR Observations, which have no fields %q; in a --mapping file, "+
			"give each column its codes or a joined file",
			table.Header.listMissing(options.Required))
	}
	if err != nil {
		table.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return table, nil
}

// CheckFields returns an error if the type of a field at one of the Header indexes cannot be read.
func (t *Table) CheckFields(fields []int) (err error) {
	if t.checkField == nil {
		return nil
	}
	defer recoverError(&err)
	for _, field := range fields {
		if err := t.checkField(field); err != nil {
			return fmt.Errorf("column %q: %w", t.Header[field], err)
		}
	}
	return nil
}

// IsFHIR reports whether path has the extension of a FHIR bulk export.
func IsFHIR(path string) bool {
	return getExtension(path) == ".ndjson" || getExtension(path) == ".jsonl"
}

func getExtension(path string) string {
	return filepath.Ext(strings.TrimSuffix(strings.ToLower(path), ".gz"))
}

func (t *Table) openFormat(file *os.File, options Options) (err error) {
	defer recoverError(&err)
	info, err := file.Stat()
	if err != nil {
		return err
	}
	switch extension := getExtension(file.Name()); {
	case info.IsDir():
		return errors.New("is a directory without Parquet files; expected a file, a pattern such as " +
			"'DIRECTORY/*.csv', " +
			"or for scans a CSV manifest that lists the image files")
	case IsFHIR(file.Name()):
		return t.openFHIR(file, options)
	case extension == ".parquet" || (options.Header == nil && hasSignature(file, "PAR1")):
		// A file without a header line starts with a record, whose ID may be PAR1.
		if err := options.TableLogs.CheckFile(file.Name()); err != nil {
			return err
		}
		return t.openParquet(file, info.Size(), options.ImageField)
	case extension == ".npz":
		return t.openNumPy(file, info.Size(), options)
	case extension == ".json":
		return errors.New(".json files are not supported; write a FHIR Bundle's resources one to a line, " +
			"as in: jq -c '.entry[].resource' FILE.json > FILE.ndjson")
	case slices.Contains(unsupportedExtensions, extension):
		return fmt.Errorf("%s files are not supported; expected CSV, .csv.gz, Parquet, .xlsx, .npz or FHIR .ndjson",
			extension)
	case hasSignature(file, "PK\x03\x04"):
		return t.openExcel(file, info.Size(), options)
	case hasSignature(file, "\xd0\xcf\x11\xe0"):
		return errors.New("is a legacy .xls or password-protected workbook; save it as an unprotected .xlsx or CSV " +
			"file")
	}
	return t.openCSV(file, options)
}

func hasSignature(file io.ReaderAt, signature string) bool {
	prefix := make([]byte, len(signature))
	_, err := file.ReadAt(prefix, 0)
	return err == nil && bytes.Equal(prefix, []byte(signature))
}

// Close releases the file. It was only read, so errors are ignored.
func (t *Table) Close() {
	for index := range t.closers {
		_ = t.closers[len(t.closers)-1-index].Close()
	}
}

// recoverError converts a decoding library's panic on a corrupt file to an error.
func recoverError(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("the file is corrupt (%v); export it again", value)
	}
}
