package main

import (
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
)

func TestTrainRefusesADirectoryWithAnUnreadFile(t *testing.T) {
	type row struct {
		MRN, Age int
		Y        string
	}
	var rows []row
	for index := range 3000 {
		rows = append(rows, row{index, 50, "a"})
	}
	site, flags, command, _ := prepareFit(t, "")
	flags.inputPatterns = []string{t.TempDir()}
	for _, name := range []string{"a.parquet", "b"} {
		require.NoError(t, parquet.WriteFile(filepath.Join(flags.inputPatterns[0], name), rows))
	}
	require.ErrorContains(t, flags.trainSite(command), "may be parts or copies")
	requireSpentEpsilon(t, site, 0)
	flags.acceptsIssues = true
	require.NoError(t, flags.trainSite(command))
}
