package source

import (
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
	require.Less(t, probe.heapSize-initialSize, int64(entryCount*len(entry)/2), "the heap holds the line")
}

func TestLongFHIRLineKeepsItsObservations(t *testing.T) {
	// The odd length puts each byte of an escape at the end of some part.
	attachment := `{"resource":{"resourceType":"Binary","data" : "` + strings.Repeat(`\"\\A`, maxLineSize) + `"}},`
	observation := `{"resource":{"resourceType":"Observation","text":{"div":"<a b=\"c\">"},` +
		`"code":{"coding":[{"code":"data"}]},"valueString":"\"data\":\"div\\"}}`
	var table Table
	line := `{"resourceType":"Bundle","entry":[` + attachment + observation + "]}\n"
	require.NoError(t, table.openFHIR(strings.NewReader(line+line), Options{}))
	var cells []Cell
	require.NoError(t, table.ReadBlocks([]int{4, 5}, func(decode func() *Block) error {
		cells = append(cells, slices.Concat(decode().Columns...)...)
		return nil
	}))
	require.ElementsMatch(t, newTextCells("data", "data", `"data":"div\`, `"data":"div\`), cells)
}

// endlessReader repeats one byte.
type endlessReader byte

func (r endlessReader) Read(buffer []byte) (int, error) {
	for index := range buffer {
		buffer[index] = byte(r)
	}
	return len(buffer), nil
}

func TestFHIRLineOverTheLimitIsRefused(t *testing.T) {
	var table Table
	file := io.MultiReader(
		strings.NewReader("{}\n"+`{"id":"`),
		io.LimitReader(endlessReader('a'), 2*maxResourceLineSize),
	)
	require.NoError(t, table.openFHIR(file, Options{}))
	err := table.ReadBlocks([]int{0}, func(func() *Block) error { return nil })
	require.ErrorContains(t, err, "line 2 has more than the limit of 128 MiB")
}
