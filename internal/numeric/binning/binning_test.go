package binning

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

var columns = schema.MustParse(`{name: test, kind: table, one_row_per_patient: true, label: category, columns: [
  {name: number, type: integer, min: 0, max: 7}, {name: category, type: category, values: [a, b, c, d]}]}`).Columns

func TestNumberBinsAreNestedIntervals(t *testing.T) {
	hierarchy := NewHierarchy(&columns[0], &Histogram{1, 1, 1, 1, 1, 1, 1, 1, 50}, 8, 2)
	require.Equal(t, Bins{OfCode: [256]byte{0, 0, 0, 0, 1, 1, 1, 1, 2}, Count: 3}, hierarchy.SelectBins(2))
	require.Equal(t, Bins{OfCode: [256]byte{0, 0, 1, 1, 2, 2, 3, 3, 4}, Count: 5}, hierarchy.SelectBins(8))
}

func TestRareCategoriesShareOneBin(t *testing.T) {
	bins := NewHierarchy(&columns[1], &Histogram{1, 20, 2, 30}, 8, 10).SelectBins(8)
	require.Equal(t, Bins{OfCode: [256]byte{2, 1, 2, 0, 3}, Count: 4}, bins)
}

func TestMissingColumnHasOneBinOfLevels(t *testing.T) {
	bins := NewHierarchy(&columns[0], &Histogram{8: 100}, 8, 0).SelectBins(8)
	require.Equal(t, Bins{OfCode: [256]byte{8: 1}, Count: 2}, bins)
}
