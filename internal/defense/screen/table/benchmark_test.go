package table

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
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
