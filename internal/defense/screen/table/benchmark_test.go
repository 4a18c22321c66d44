package table

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator"
	tablegenerator "cirrus.example/cirrus/internal/privacy/generator/table"
)

func newAccountant(t testing.TB, epsilon float64) *dp.Accountant {
	cost, err := budget.New(epsilon, budget.DefaultDelta)
	require.NoError(t, err)
	accountant, err := dp.NewAccountant(cost)
	require.NoError(t, err)
	return accountant
}

func fitGenerator(t testing.TB, data *dataset.Dataset, epsilon float64) generator.Generator {
	fitted := tablegenerator.Fit(data, newAccountant(t, epsilon))
	return fitted
}

func simulateLabs(site, patientCount int) *dataset.Dataset {
	return simulator.Simulate(simulator.LabSchema(), 1, site, patientCount)
}

func BenchmarkMeasure(b *testing.B) {
	rows := fitGenerator(b, simulateLabs(0, 30_000), 1).Sample([32]byte{}, batch.DefaultRowCount)
	reference := FitReference(simulateLabs(1, 8000), newAccountant(b, 1))
	b.ReportAllocs()
	for b.Loop() {
		reference.Measure(rows)
	}
}

func BenchmarkInspect(b *testing.B) {
	source := fitGenerator(b, simulateLabs(0, 30_000), 1)
	batches := make([]*batch.Batch, 32)
	for index := range batches {
		batches[index] = source.Sample([32]byte{byte(index)}, batch.DefaultRowCount)
	}
	inspector := NewInspector(simulator.LabSchema())
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		rows := batches[index%len(batches)]
		inspector.Commit(rows, inspector.Inspect(rows), nil)
	}
}

func BenchmarkMeasureWidestSchema(b *testing.B) {
	reference := fitReferenceToRows(b, drawWidestRows(5000, 0))
	rows := drawWidestRows(batch.MaxRowCount, 1)
	for b.Loop() {
		reference.Measure(rows)
	}
}

func BenchmarkSummarize(b *testing.B) {
	rows := fitGenerator(b, simulateLabs(0, 30_000), 1).Sample([32]byte{}, batch.DefaultRowCount)
	b.ReportAllocs()
	for b.Loop() {
		Summarize(rows, [32]byte{})
	}
}

func BenchmarkMeasureSummary(b *testing.B) {
	summary := Summarize(
		fitGenerator(b, simulateLabs(0, 30_000), 1).Sample([32]byte{}, batch.DefaultRowCount),
		[32]byte{},
	)
	reference := FitReference(simulateLabs(1, 8000), newAccountant(b, 1))
	b.ReportAllocs()
	for b.Loop() {
		if _, err := reference.MeasureSummary(summary); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkInspectShapes includes the summary and the window.
func BenchmarkInspectShapes(b *testing.B) {
	for _, shape := range []struct{ columnCount, classCount int }{{4, 2}, {35, 2}, {128, 2}, {35, 32}} {
		for _, rowCount := range []int{100, batch.DefaultRowCount, batch.MaxRowCount} {
			b.Run(
				fmt.Sprintf("columns=%d/classes=%d/rows=%d", shape.columnCount, shape.classCount, rowCount),
				func(b *testing.B) {
					rows := drawNumberRows(shape.columnCount, shape.classCount, rowCount)
					for b.Loop() {
						inspector := NewInspector(rows.Schema)
						statistics, _ := inspector.InspectAndSummarize(rows, [32]byte{})
						inspector.Commit(rows, statistics, nil)
					}
				},
			)
		}
	}
}

// drawNumberRows returns correlated numbers, of which a fifth are missing, and labels that are mostly class 0.
func drawNumberRows(columnCount, classCount, rowCount int) *batch.Batch {
	text := "{name: numbers, kind: table, one_row_per_patient: true, label: y, columns: [{name: y, type: category, values: ["
	for class := range classCount {
		text += fmt.Sprintf("v%d,", class)
	}
	text += "]}"
	for column := range columnCount - 1 {
		text += fmt.Sprintf(", {name: c%d, type: integer, min: 0, max: 254}", column)
	}
	rows, random := batch.New(schema.MustParse(text+"]}"), rowCount), rand.New(rand.NewPCG(1, 1))
	for row := range rowCount {
		severity := random.NormFloat64()
		if severity+random.NormFloat64() > 1.5 {
			rows.Labels()[row] = byte(1 + random.IntN(classCount-1))
		}
		for _, codes := range rows.Columns[1:] {
			if codes[row] = 255; random.IntN(5) > 0 {
				codes[row] = byte(min(max(128+8*severity+24*random.NormFloat64(), 0), 254))
			}
		}
	}
	return rows
}
