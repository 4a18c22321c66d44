package quality

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/internal/site/state"
)

// collectWarnings judges other patients of the same site, after damage, as the sample of a generator.
func collectWarnings(t *testing.T, tableSchema *schema.Schema, damage func(*dataset.Dataset, *batch.Batch)) string {
	data := simulator.Simulate(tableSchema, 1, 0, 2000)
	other := simulator.Simulate(tableSchema, 2, 0, 2000)
	sample := batch.New(tableSchema, other.RowCount())
	for index, cells := range other.Columns {
		copy(sample.Columns[index], cells)
	}
	damage(data, sample)
	page, verdict, err := RenderReport(data, &records.Report{}, state.ArtifactInfo{}, sample)
	require.NoError(t, err)
	require.Equal(t, len(verdict.Warnings) == 0, strings.Contains(string(page), "this generator is usable"))
	require.Equal(t, len(verdict.Warnings), strings.Count(string(page), "<li>"))
	return strings.Join(verdict.Warnings, "\n")
}

func TestVerdictNamesEachProblem(t *testing.T) {
	labs := simulator.LabSchema()
	scans := simulator.ScanSchema()
	for _, tableSchema := range []*schema.Schema{labs, scans} {
		require.Empty(t, collectWarnings(t, tableSchema, func(*dataset.Dataset, *batch.Batch) {}))
	}
	random := rand.NewChaCha8([32]byte{})
	for _, test := range []struct {
		expected string
		schema   *schema.Schema
		damage   func(*dataset.Dataset, *batch.Batch)
	}{
		{"no label signal", labs, func(_ *dataset.Dataset, sample *batch.Batch) { slices.Reverse(sample.Labels()) }},
		{"no label signal", scans, func(_ *dataset.Dataset, sample *batch.Batch) { slices.Reverse(sample.Labels()) }},
		{"scans are mostly noise", scans, func(_ *dataset.Dataset, sample *batch.Batch) {
			_, _ = random.Read(sample.Pixels())
		}},
		{"do not predict their own label", labs, func(data *dataset.Dataset, _ *batch.Batch) {
			slices.Reverse(data.Labels())
		}},
		{"outside the largest class", labs, func(data *dataset.Dataset, _ *batch.Batch) { clear(data.Labels()) }},
		{"shares of the classes", scans, func(_ *dataset.Dataset, sample *batch.Batch) { clear(sample.Labels()) }},
		{"columns are far", labs, func(_ *dataset.Dataset, sample *batch.Batch) {
			for _, codes := range sample.Columns[:10] {
				clear(codes)
			}
		}},
	} {
		require.Contains(t, collectWarnings(t, test.schema, test.damage), test.expected)
	}
}
