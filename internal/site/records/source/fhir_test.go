package source

import (
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// heapProbe is an empty reader that measures the live heap when it is read.
type heapProbe struct{ heapSize int64 }

func (p *heapProbe) Read([]byte) (int, error) {
	p.heapSize = measureLiveHeap()
	return 0, io.EOF
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // A sync.Pool keeps its items for one more collection.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestOversizedFHIRLineIsNotLoadedWhole(t *testing.T) {
	const entryCount = 256
	entry := `{"resource":{"resourceType":"Binary","data":"` + strings.Repeat("A", 64<<10) + `"}},`
	parts := []io.Reader{strings.NewReader(`{"resourceType":"Bundle","entry":[`)}
	for range entryCount {
		parts = append(parts, strings.NewReader(entry))
	}
	var probe heapProbe
	parts = append(parts, &probe, strings.NewReader("{}]}\n"))

	initialSize := measureLiveHeap()
	var table Table
	require.NoError(t, table.openFHIR(io.MultiReader(parts...), Options{}))
	require.NoError(t, table.ReadBlocks([]int{0}, func(func() *Block) error { return nil }))
	require.Positive(t, probe.heapSize)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Less(t, probe.heapSize-initialSize, int64(entryCount*len(entry)/2), "the heap holds the line")
	})
}
