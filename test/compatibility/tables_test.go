package compatibility

import (
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// Few columns and classes keep the stored models small.
var (
	labSchema = schema.MustParse(
		`{name: labs, kind: table, patient_id: patient_id, max_rows_per_patient: 2, label: sepsis, columns: [
		{name: age, type: integer, min: 0, max: 110}, {name: sex, type: category, values: [F, M]},
		{name: temperature, type: float, min: 25, max: 50.4}, {name: white_cells, type: float, min: 0.1, max: 200, scale: log},
		{name: sepsis, type: category, values: ["0", "1"]}]}`,
	)
	scanSchema = schema.MustParse(`{name: scans, kind: scan, one_row_per_patient: true, label: label, columns: [
		{name: image, type: image, height: 28, width: 28}, {name: label, type: category, values: [normal, abnormal]}]}`)
)

const patientCount = 20_000

func simulateLabs() *dataset.Dataset {
	data := simulator.Simulate(simulator.LabSchema(), 1, 0, patientCount)
	var columns [][]byte
	for _, column := range labSchema.Columns {
		columns = append(columns, data.Columns[data.Schema.FindColumn(column.Name)])
	}
	data.Schema = labSchema
	data.Columns = columns
	return data
}

func simulateScans() *dataset.Dataset {
	data := simulator.Simulate(simulator.ScanSchema(), 1, 0, patientCount)
	data.Schema = scanSchema
	for row, label := range data.Labels() {
		data.Labels()[row] = min(label, 1)
	}
	return data
}
