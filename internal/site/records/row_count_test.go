package records

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/yamlfile"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/knownissue"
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

// The error names the file that was being loaded. The first one holds over a tenth of the limit.
func TestPipeOrGroupedInputOverTheRowLimitIsRefusedBeforeItIsLoaded(t *testing.T) {
	formatRecords := func(firstID int) string {
		content := labHeader
		for index := range 100 {
			content += fmt.Sprintf("%d,60,1,F,0\n", firstID+index)
		}
		return content
	}
	writeFiles(t, map[string]string{"first.csv": formatRecords(100), "second.csv": formatRecords(200)})
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reader.Close()) })
	_, err = writer.WriteString(formatRecords(200))
	require.NoError(t, errors.Join(err, writer.Close()))

	for secondPath, mappingText := range map[string]string{
		fmt.Sprintf("/dev/fd/%d", reader.Fd()): "{}", "second.csv": "group_by: id",
	} {
		mapping, err := yamlfile.Decode[Mapping]([]byte(mappingText))
		require.NoError(t, err)
		_, _, err = ReadFiles(labSchema, []string{"first.csv", secondPath}, Options{Mapping: mapping, rowLimit: 199})
		require.ErrorContains(t, err, "limit of 199 rows")
		knownissue.ExpectFailure(t, func(t require.TestingT) { require.ErrorContains(t, err, "first.csv") })
	}
}
