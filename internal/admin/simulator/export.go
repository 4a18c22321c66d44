package simulator

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/parquet-go/parquet-go"
	"go.yaml.in/yaml/v3"

	"cirrus.example/cirrus/internal/format/npz"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// Extract identifies the simulated patients of one file. Writers take an Extract, not a Dataset,
// so that no code can store real rows.
type Extract struct {
	Schema                  *schema.Schema
	Seed                    uint64
	SiteIndex, PatientCount int
}

// SelectWriter returns the function that writes the extract in the format of a file extension.
func (e Extract) SelectWriter(extension string) (func(io.Writer) error, error) {
	write := writeParquet
	switch isScan := e.Schema.HasImages(); {
	case extension == ".csv" && !isScan:
		write = writeCSV
	case extension == ".npz" && isScan:
		write = writeNumPy
	case extension != ".parquet":
		return nil, fmt.Errorf(
			"extension is %q; expected .parquet, .csv for labs and stays, or .npz for scans",
			extension,
		)
	}
	return func(output io.Writer) error {
		data := Simulate(e.Schema, e.Seed, e.SiteIndex, e.PatientCount)
		if e.Schema.Course() != nil {
			data.Schema, data.Columns = e.Schema.DeriveStepSchema(), data.Columns[schema.CourseTimeIndex:]
		}
		return write(output, data)
	}, nil
}

// decodeCell returns a float64, a string, pixels, or nil for a missing cell.
func decodeCell(data *dataset.Dataset, columnIndex, row int) any {
	column := &data.Schema.Columns[columnIndex]
	cells := data.Columns[columnIndex]
	switch {
	case column.Type == schema.TypeImage:
		return cells[row*schema.ImageSize:][:schema.ImageSize]
	case cells[row] == column.MissingCode():
		return nil
	case column.IsNumeric():
		return column.Levels()[cells[row]]
	}
	return column.Values[cells[row]]
}

// decodeRow appends the row's patient ID, if there is one, and its cells to values.
func decodeRow(values []any, data *dataset.Dataset, row int) []any {
	if data.PatientIDs != nil {
		values = append(values, data.PatientIDs[data.Patients[row]])
	}
	for index := range data.Columns {
		values = append(values, decodeCell(data, index, row))
	}
	return values
}

func listFieldNames(tableSchema *schema.Schema) (names []string) {
	if tableSchema.PatientID != "" {
		names = append(names, tableSchema.PatientID)
	}
	for _, column := range tableSchema.Columns {
		names = append(names, column.Name)
	}
	return names
}

func writeCSV(output io.Writer, data *dataset.Dataset) error {
	writer := csv.NewWriter(output)
	record := listFieldNames(data.Schema)
	err := writer.Write(record)
	values := make([]any, 0, len(record))
	for row := 0; err == nil && row < data.RowCount(); row++ {
		for index, value := range decodeRow(values, data, row) {
			record[index], _ = value.(string)
			if number, isNumber := value.(float64); isNumber {
				record[index] = strconv.FormatFloat(number, 'f', -1, 64)
			}
		}
		err = writer.Write(record)
	}
	writer.Flush()
	return writer.Error()
}

func writeParquet(output io.Writer, data *dataset.Dataset) (err error) {
	names := listFieldNames(data.Schema)
	fields := parquet.Group{}
	for _, name := range names {
		node := parquet.String()
		if index := data.Schema.FindColumn(name); index >= 0 && data.Schema.Columns[index].IsNumeric() {
			node = parquet.Encoded(parquet.Leaf(parquet.DoubleType), &parquet.RLEDictionary)
		} else if index >= 0 && index == data.Schema.ImageIndex() {
			node = parquet.Leaf(parquet.ByteArrayType)
		}
		fields[name] = parquet.Optional(node)
	}
	fileSchema := parquet.NewSchema(data.Schema.Name, fields)
	leafIndexes := make([]int, len(names))
	for index, name := range names {
		leaf, _ := fileSchema.Lookup(name)
		leafIndexes[index] = leaf.ColumnIndex
	}
	writer := parquet.NewWriter(
		output,
		fileSchema,
		parquet.Compression(&parquet.Snappy),
		parquet.MaxRowsPerRowGroup(1<<17),
	)
	record := make(parquet.Row, len(names))
	values := make([]any, 0, len(names))
	for row := 0; err == nil && row < data.RowCount(); row++ {
		for index, value := range decodeRow(values, data, row) {
			definitionLevel := 1
			if value == nil {
				definitionLevel = 0
			}
			record[leafIndexes[index]] = parquet.ValueOf(value).Level(0, definitionLevel, leafIndexes[index])
		}
		_, err = writer.WriteRows([]parquet.Row{record})
	}
	return errors.Join(err, writer.Close())
}

func writeNumPy(output io.Writer, data *dataset.Dataset) error {
	return npz.Write(output,
		npz.NewByteArray("images", data.Pixels(), data.RowCount(), schema.ImageSide, schema.ImageSide),
		npz.NewByteArray("labels", data.Labels(), data.RowCount()),
	)
}

// FormatSchema returns the schema as YAML, with one line for each column.
func FormatSchema(tableSchema *schema.Schema) ([]byte, error) {
	var document yaml.Node
	if err := yaml.Unmarshal([]byte(tableSchema.Document()), &document); err != nil {
		return nil, err
	}
	if fields := document.Content[0].Content; tableSchema.Course() != nil {
		columns := fields[1+slices.IndexFunc(fields, func(n *yaml.Node) bool { return n.Value == "columns" })]
		columns.Content = columns.Content[schema.CourseTimeIndex+1:] // Parse inserts these again.
	}
	var clearStyle func(node *yaml.Node, depth int)
	clearStyle = func(node *yaml.Node, depth int) {
		const columnDepth = 3
		if depth < columnDepth || node.Kind == yaml.ScalarNode {
			node.Style = 0
		}
		for _, child := range node.Content {
			clearStyle(child, depth+1)
		}
	}
	clearStyle(&document, 0)
	return yaml.Marshal(&document)
}
