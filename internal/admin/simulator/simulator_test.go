package simulator

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

func TestOutputDependsOnSeedAndSiteButNotOnCores(t *testing.T) {
	for _, tableSchema := range []*schema.Schema{LabSchema(), ScanSchema()} {
		previous := runtime.GOMAXPROCS(1)
		expected := Simulate(tableSchema, 1, 0, 2100).Columns
		runtime.GOMAXPROCS(previous)
		require.True(t, slices.EqualFunc(expected, Simulate(tableSchema, 1, 0, 2100).Columns, bytes.Equal))
		require.NotEqual(t, expected[0][:100], Simulate(tableSchema, 2, 0, 100).Columns[0][:100])
		require.NotEqual(t, expected[0][:100], Simulate(tableSchema, 1, 1, 100).Columns[0][:100])
	}
}

func computeCorrelation(data *dataset.Dataset, firstName, secondName string) float64 {
	first := data.Schema.FindColumn(firstName)
	second := data.Schema.FindColumn(secondName)
	var x, y []float64
	for row := range data.RowCount() {
		a := data.Columns[first][row]
		b := data.Columns[second][row]
		if a != data.Schema.Columns[first].MissingCode() && b != data.Schema.Columns[second].MissingCode() {
			x = append(x, float64(a))
			y = append(y, float64(b))
		}
	}
	return stat.Correlation(x, y, nil)
}

func TestLabsAreCorrelatedSparseAndRepeated(t *testing.T) {
	data := Simulate(LabSchema(), 1, 0, 10_000)
	require.GreaterOrEqual(t, len(analytes), 32)
	require.Greater(t, computeCorrelation(data, "hemoglobin", "hematocrit"), 0.8)
	require.Greater(t, computeCorrelation(data, "crp", "sepsis"), 0.25)
	require.InDelta(t, 12_500, data.RowCount(), 300)
	troponin := data.Schema.FindColumn("troponin")
	require.Greater(t, bytes.Count(data.Columns[troponin], []byte{data.Schema.Columns[troponin].MissingCode()}), 9000)
}

func TestSpecialtyHospitals(t *testing.T) {
	require.EqualValues(t, 17, slices.Max(Simulate(LabSchema(), 1, 7, 1000).Columns[ageColumn]))
	require.Zero(t, slices.Max(Simulate(LabSchema(), 1, 13, 1000).Columns[sexColumn]))
}

func TestEveryScanClassOccurs(t *testing.T) {
	labels := Simulate(ScanSchema(), 1, 0, 1000).Labels()
	for class := range byte(scanClassCount) {
		require.Greater(t, bytes.Count(labels, []byte{class}), 50)
	}
}

func TestFormattedSchemaHasTheSameDigest(t *testing.T) {
	for _, tableSchema := range []*schema.Schema{LabSchema(), ScanSchema()} {
		document, err := FormatSchema(tableSchema)
		require.NoError(t, err)
		require.Equal(t, tableSchema.Digest(), schema.MustParse(string(document)).Digest())
	}
}
