package quality

import (
	"bytes"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/internal/site/state"
)

// smallData has a blank column, a constant label, and markup in its schema.
var smallData = &dataset.Dataset{
	Schema: schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: y, columns: [
		{name: "<script>", type: integer, min: 10, max: 109}, {name: blank, type: integer, min: 0, max: 1},
		{name: y, type: category, values: ['"><script>', b]}]}`),
	Columns: [][]byte{{0, 1, 8, 100}, {2, 2, 2, 2}, {0, 0, 0, 0}}, Patients: []uint32{0, 1, 2, 3}, PatientCount: 4,
}

func renderPage(t *testing.T, data *dataset.Dataset) string {
	input := &records.Report{Issues: []records.Issue{{Column: "<script>", Examples: []string{"Jane Doe"}}}}
	page, _, err := RenderReport(data, input, state.ArtifactInfo{}, batch.New(data.Schema, 10))
	require.NoError(t, err)
	require.Contains(t, string(page), "PRIVATE")
	for _, forbidden := range []string{"<script", "://", "NaN", "Inf", "ZgotmplZ", "Jane Doe"} {
		require.NotContains(t, imagePattern.ReplaceAllString(string(page), ""), forbidden)
	}
	return string(page)
}

var imagePattern = regexp.MustCompile(`base64,[^"]*`)

func TestReportIsSelfContainedEscapedAndFinite(t *testing.T) {
	require.Contains(t, renderPage(t, smallData), "privacy noise may hide")
	require.Contains(t, renderPage(t, simulator.Simulate(simulator.ScanSchema(), 1, 0, 500)), `alt="Mean real scan`)
}

func TestReportHoldsNoSingleRealScan(t *testing.T) {
	data := simulator.Simulate(simulator.ScanSchema(), 1, 0, 200)
	clear(data.Labels())
	data.Labels()[0] = 1
	expected := renderPage(t, data)
	// Neither the only scan of class 1 nor the order of the others has an effect.
	clear(data.Pixels()[:schema.ImageSize])
	others := data.Pixels()[schema.ImageSize:]
	copy(others, slices.Concat(others[schema.ImageSize:], others[:schema.ImageSize]))
	require.Equal(t, expected, renderPage(t, data))
}

func TestOnlyCategoriesOfFewRowsAreRare(t *testing.T) {
	column := &schema.Column{Values: []string{"none", "one percent", "three patients", "absent"}}
	codes := append(append(make([]byte, 198_000), bytes.Repeat([]byte{1}, 2000)...), 2, 2, 2)
	require.Equal(t, []string{"three patients"}, compareColumn(column, codes, codes).RareCategories)
}

func TestDistanceCountsTailsAndMissing(t *testing.T) {
	view := compareColumn(&smallData.Schema.Columns[0], []byte{20, 21, 22, 23}, []byte{21, 99, 99, 100})
	require.InDelta(t, 0.5, view.Distance, 1e-12)
	require.Equal(t, bin{"33 to 109", 0.25, 0.5}, view.Bins[3])
}

func TestSummarizeColumns(t *testing.T) {
	summaries := SummarizeColumns(smallData)
	require.Equal(t, []float64{10, 11, 18}, summaries[0].Quantiles)
	require.Equal(t, 13.0, summaries[0].Mean)
	require.Equal(t, ColumnSummary{Name: "blank", MissingCount: 4, Description: "no values"}, summaries[1])
	require.Equal(t, map[string]int{`"><script>`: 4}, summaries[2].CategoryCounts)
}

func TestDistanceComparesAMostlyMissingColumnAmongItsPresentValues(t *testing.T) {
	column := &smallData.Schema.Columns[0]
	missingCodes := bytes.Repeat([]byte{column.MissingCode()}, 9000)
	// No real value is near a synthetic one, so the distance among the present values is 1.
	realCodes := slices.Concat(missingCodes, bytes.Repeat([]byte{1, 2, 3, 4}, 249), []byte{50, 50, 50, 50})
	syntheticCodes := slices.Concat(missingCodes, bytes.Repeat([]byte{30}, 1000))
	view := compareColumn(column, realCodes, syntheticCodes)
	require.Greater(t, view.Distance, 0.5)
}
