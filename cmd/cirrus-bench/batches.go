package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/site/records"
)

// readPublishedRows reads a file of synthetic rows from any Parquet writer, and snaps its values
// to the schema's grid. The result may have any number of rows.
func readPublishedRows(tableSchema *schema.Schema, path string) (*batch.Batch, *records.Report, error) {
	if tableSchema.Course() != nil {
		return readPublishedCourses(tableSchema, path)
	}
	// Published rows have no patient ID, and no history.
	anonymous := *tableSchema
	anonymous.Time, anonymous.Columns = nil, schema.RemoveDerivations(tableSchema.Columns)
	anonymous.PatientID = ""
	anonymous.MaxRowsPerPatient = 0
	anonymous.OneRowPerPatient = true
	document, err := json.Marshal(&anonymous)
	if err != nil {
		return nil, nil, fmt.Errorf("encode schema: %w", err)
	}
	fileSchema, err := kind.ParseSchema(document)
	if err != nil {
		return nil, nil, err
	}
	data, report, err := records.Read(fileSchema, path, records.Options{HasDescriptors: true})
	if err != nil {
		return nil, nil, err
	}
	rows := batch.New(tableSchema, data.RowCount())
	for column, cells := range data.Columns {
		copy(rows.Columns[column], cells)
	}
	return rows, report, nil
}

// readPublishedCourses keeps the order of the rows, and refuses invalid courses where a site's input would repair them.
func readPublishedCourses(courseSchema *schema.Schema, path string) (*batch.Batch, *records.Report, error) {
	data, report, err := records.Read(courseSchema.DeriveStepSchema(), path, records.Options{})
	if err != nil {
		return nil, nil, err
	}
	rows := batch.New(courseSchema, data.RowCount())
	for column, cells := range data.Columns {
		copy(rows.Columns[schema.CourseTimeIndex+column], cells)
	}
	for row, patient := range data.Patients {
		if row == 0 || patient != data.Patients[row-1] {
			rows.Columns[schema.CourseIDIndex][row] = schema.FirstStepCode
		}
	}
	if err := rows.ValidateCodes(); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return rows, report, nil
}

// writeOutputFile also creates the missing directories of path.
func writeOutputFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}
