//go:build privacyaudit

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

const (
	plantedRowCount = 900
	// featureCount keeps table fits fast, and concentrates the planted patient's signal.
	featureCount = 6
	// coursePatientDivisor keeps course fits fast.
	coursePatientDivisor = 10
)

// simulateBackground returns about patientCount one-row patients, under a schema with rowBound.
func simulateBackground(source *schema.Schema, patientCount, rowBound int) *dataset.Dataset {
	if source.Course() != nil {
		return simulator.Simulate(source, 1, 0, patientCount/coursePatientDivisor)
	}
	simulated := simulator.Simulate(source, 1, 0, patientCount)
	definition := schema.Schema{
		Name:              "audit",
		Kind:              source.Kind,
		PatientID:         "patient",
		MaxRowsPerPatient: rowBound,
		Label:             source.Label,
	}
	definition.Columns = selectAudited(source, source.Columns)
	data := &dataset.Dataset{PatientCount: simulated.RowCount(), Columns: selectAudited(source, simulated.Columns)}
	for row := range simulated.RowCount() {
		data.Patients = append(data.Patients, uint32(row))
		data.PatientIDs = append(data.PatientIDs, fmt.Sprint(row))
	}
	data.Schema = must(kind.ParseSchema(must(json.Marshal(definition))))
	return data
}

// selectAudited takes an element for each column of source, and keeps those of the audited columns.
func selectAudited[T any](source *schema.Schema, elements []T) (selected []T) {
	for index, element := range elements {
		if index < featureCount || index == source.LabelIndex() {
			selected = append(selected, element)
		}
	}
	return selected
}

// addClasses returns a function that moves a fifth of the rows to each of count new classes.
func addClasses(count int) func(data *dataset.Dataset) {
	return func(data *dataset.Dataset) {
		var definition schema.Schema
		must(0, json.Unmarshal([]byte(data.Schema.Document()), &definition))
		label := &definition.Columns[data.Schema.LabelIndex()]
		for offset := range count {
			for row := offset; row < data.RowCount(); row += 5 {
				data.Labels()[row] = byte(len(label.Values))
			}
			label.Values = append(label.Values, fmt.Sprint("added", offset))
		}
		data.Schema = must(kind.ParseSchema(must(json.Marshal(definition))))
	}
}

// makeLabelThreshold makes the label a rule on the first column, so that its model counts its errors.
func makeLabelThreshold(data *dataset.Dataset) {
	for row, code := range data.Columns[0] {
		data.Labels()[row] = byte(min(2*int(code)/data.Schema.Columns[0].LevelCount(), 1))
	}
}

// addOutcomes makes the first two columns outcomes beside the label: a number and a category.
func addOutcomes(data *dataset.Dataset) {
	var definition schema.Schema
	must(0, json.Unmarshal([]byte(data.Schema.Document()), &definition))
	definition.OutcomeNames, definition.Label = []string{definition.Label}, ""
	for index, column := range data.Schema.Columns[:2] {
		definition.OutcomeNames = append(definition.OutcomeNames, column.Name)
		data.Columns[index] = bytes.ReplaceAll(data.Columns[index], []byte{column.MissingCode()}, []byte{0})
	}
	data.Schema = must(kind.ParseSchema(must(json.Marshal(definition))))
}

// removeMeasurements makes courses a survival table.
func removeMeasurements(data *dataset.Dataset) {
	var definition schema.Schema
	must(0, json.Unmarshal([]byte(data.Schema.Document()), &definition))
	for _, index := range slices.Backward(data.Schema.Course().MeasurementIndexes) {
		definition.Columns = slices.Delete(definition.Columns, index, index+1)
		data.Columns = slices.Delete(data.Columns, index, index+1)
	}
	data.Schema = must(kind.ParseSchema(must(json.Marshal(definition))))
	*data = *data.ArrangeCourses(data.Schema)
}

// delayStarts makes a fifth of the courses start after the usual time 1, so a fit measures the other starts. A planted
// patient has one, at time 0.
func delayStarts(data *dataset.Dataset) {
	isKept := make([]bool, data.RowCount())
	for row, time := range data.Columns[schema.CourseTimeIndex] {
		isKept[row] = time > 4 || data.Patients[row]%5 != 0
	}
	*data = *data.CopyRows(isKept).ArrangeCourses(data.Schema)
}

// removeSteps leaves gaps of 2 and some of 4, so a fit measures irregular gaps, and all of a planted patient's are.
func removeSteps(data *dataset.Dataset) {
	isKept := make([]bool, data.RowCount())
	for row, time := range data.Columns[schema.CourseTimeIndex] {
		isKept[row] = time%2 == 0 && time%16 != 6
	}
	*data = *data.CopyRows(isKept).ArrangeCourses(data.Schema)
}

// fillTimes gives the rows of buildCells every time in turn, many times over, and the event at the last time. So the
// patient seems to have many courses, and has one of the greatest length.
func fillTimes(buildCells cellSource) cellSource {
	return func(data *dataset.Dataset, column int) []byte {
		cells, course := slices.Clone(buildCells(data, column)), data.Schema.Course()
		for row := range cells {
			switch time := row % (course.MaxTime + 1); column {
			case schema.CourseTimeIndex:
				cells[row] = byte(time)
			case course.EventIndex:
				cells[row] = byte(time / course.MaxTime)
			}
		}
		return cells
	}
}

// buildAlternatingCells switches between the extremes, which no model of persistence expects.
func buildAlternatingCells(data *dataset.Dataset, column int) []byte {
	return bytes.Repeat([]byte{0, data.Schema.Columns[column].MissingCode() - 1}, plantedRowCount/2)
}

// cellSource returns the cells of a planted patient's rows in one column.
type cellSource func(data *dataset.Dataset, column int) []byte

// plantPatient returns the neighbor of data that has one more patient, with plantedRowCount rows.
func plantPatient(data *dataset.Dataset, buildCells cellSource) *dataset.Dataset {
	neighbor := &dataset.Dataset{
		Schema: data.Schema, PatientCount: data.PatientCount + 1,
		PatientIDs: append(slices.Clone(data.PatientIDs), "planted"),
		Patients:   slices.Concat(slices.Repeat([]uint32{uint32(data.PatientCount)}, plantedRowCount), data.Patients),
	}
	// The planted rows come first, to expose any dependence on the index of other patients' rows.
	for column, cells := range data.Columns {
		neighbor.Columns = append(neighbor.Columns, slices.Concat(buildCells(data, column), cells))
	}
	return neighbor
}

// buildOutlierCells repeats one extreme row, which moves every sum as far as possible.
func buildOutlierCells(data *dataset.Dataset, column int) []byte {
	cell := []byte{data.Schema.Columns[column].MissingCode() - 1}
	if column == data.Schema.ImageIndex() {
		cell = make([]byte, schema.ImageSize)
		for pixel := range cell {
			cell[pixel] = byte((pixel/schema.ImageSide/7 + pixel%schema.ImageSide/7) % 2 * 255)
		}
	}
	return bytes.Repeat(cell, plantedRowCount)
}

// buildZeroCells repeats the lowest codes, or a black image.
func buildZeroCells(data *dataset.Dataset, column int) []byte {
	return make([]byte, plantedRowCount*data.Schema.Columns[column].CellSize())
}

// swapLabel returns the features of buildCells with the label of other. A label model cannot fit both
// labels, so one of the two patients has a large gradient.
func swapLabel(buildCells, other cellSource) cellSource {
	return func(data *dataset.Dataset, column int) []byte {
		if column == data.Schema.LabelIndex() {
			return other(data, column)
		}
		return buildCells(data, column)
	}
}

// buildTypicalCells copies rows of every class, which tests parallel composition.
func buildTypicalCells(data *dataset.Dataset, column int) []byte {
	return data.Columns[column][:plantedRowCount*data.Schema.Columns[column].CellSize()]
}
