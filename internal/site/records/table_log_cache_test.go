package records

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/metadata-listed-for-each-part.md.
func TestLogDirectoryIsNotListedForEachPart(t *testing.T) {
	const partCount, sidecarCount = 30, 2000
	files := map[string]string{}
	for index := range partCount {
		files[fmt.Sprintf("t/%d.parquet", index)] = encodeParquet(t, typedRows...)
	}
	countAllocations := func() float64 {
		writeFiles(t, files)
		paths := ExpandPatterns([]string{"t/*.parquet"})
		return testing.AllocsPerRun(1, func() {
			_, _, err := ReadFiles(labSchema, paths, Options{})
			require.NoError(t, err)
		})
	}
	baseCount := countAllocations()
	for index := range sidecarCount {
		files[fmt.Sprintf("t/metadata/P%d.json", index)] = ""
	}
	// Each listing allocates at least once for each entry.
	require.Less(t, countAllocations()-baseCount, float64(partCount*sidecarCount))
}
