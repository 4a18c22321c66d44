package records

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

func TestInputOverTheRowLimitIsRefusedBeforeItIsLoaded(t *testing.T) {
	tableSchema := schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: y, columns: [
		{name: age, type: integer, min: 0, max: 99}, {name: y, type: category, values: [a, b]}]}`)
	const fileCount, fileRowCount = 4, 100
	directory, paths := t.TempDir(), []string(nil)
	for index := range fileCount {
		paths = append(paths, filepath.Join(directory, fmt.Sprintf("%d.csv", index)))
		content := "age,note,y\n" + strings.Repeat(fmt.Sprintf("%d,\"two\nlines\",a\n", index), fileRowCount)
		require.NoError(t, os.WriteFile(paths[index], []byte(content), 0o600))
	}
	_, report, err := ReadFiles(tableSchema, paths, Options{rowLimit: fileCount * fileRowCount})
	require.NoError(t, err)
	require.Equal(t, fileCount*fileRowCount, report.RowCount)

	_, _, err = ReadFiles(tableSchema, paths, Options{rowLimit: fileCount*fileRowCount - 1})
	require.ErrorContains(t, err, "limit of 399 rows")
	require.ErrorContains(t, err, paths[0], "later files were loaded")
}
