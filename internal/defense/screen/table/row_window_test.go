package table

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/check"
)

func TestWindowAllocatesOnlyForItsRows(t *testing.T) {
	const inspectorCount = 200
	rows := drawUniformRows(1000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range inspectorCount {
		NewInspector(rows.Schema).Commit(rows, make(check.Statistics, len(ListInspectionChecks())), nil)
	}
	runtime.ReadMemStats(&after)
	fullSize := len(rows.Columns) * windowRowCount
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc)/inspectorCount, fullSize/4)
}

func TestWindowReturnsItsRowsInOrder(t *testing.T) {
	var window rowWindow
	columns := [][]byte{{1, 2, 3}, {4, 5, 6}}
	for range 2 {
		window.addRows(columns, []uint32{0, 2})
		window.addRows(columns, []uint32{1})
		require.Equal(t, [][]byte{{1, 3, 2}, {4, 6, 5}}, window.takeColumns(make([]byte, 6), len(columns)))
	}
}
