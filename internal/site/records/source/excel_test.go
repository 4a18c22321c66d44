package source

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"
)

const (
	sheetStart = `<worksheet><sheetData><row><c><v>a</v></c><c><v>b</v></c></row>`
	sheetEnd   = `</sheetData></worksheet>`
)

// buildWorkbook returns an uncompressed workbook with the given XML as its only sheet.
func buildWorkbook(t *testing.T, sheet string) []byte {
	empty, err := excelize.NewFile().WriteToBuffer()
	require.NoError(t, err)
	template, err := zip.NewReader(bytes.NewReader(empty.Bytes()), int64(empty.Len()))
	require.NoError(t, err)
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	for _, file := range template.File {
		document, err := fs.ReadFile(template, file.Name)
		require.NoError(t, err)
		if file.Name == "xl/worksheets/sheet1.xml" {
			document = []byte(sheet)
		}
		part, err := archive.CreateHeader(&zip.FileHeader{Name: file.Name})
		require.NoError(t, err)
		_, err = part.Write(document)
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return content.Bytes()
}

// readWorkbook returns the first two fields of each row as "LINE:A|B".
func readWorkbook(content []byte) (rows []string, err error) {
	var table Table
	if err := table.openExcel(
		bytes.NewReader(content),
		int64(len(content)),
		Options{Required: []string{"a", "b"}},
	); err != nil {
		return nil, err
	}
	err = table.ReadBlocks([]int{0, 1}, func(decode func() *Block) error {
		block := decode()
		for row, line := range block.Lines {
			rows = append(rows, fmt.Sprintf("%d:%s|%s", line, block.Columns[0][row], block.Columns[1][row]))
		}
		return nil
	})
	return rows, err
}

func TestExcelRefusesDamagedSheet(t *testing.T) {
	const row = `<row><c><v>12345</v></c></row>`
	intact := buildWorkbook(t, sheetStart+row+sheetEnd)
	rows, err := readWorkbook(intact)
	require.NoError(t, err)
	require.Equal(t, []string{"2:12345|"}, rows)
	for _, damaged := range [][]byte{buildWorkbook(t, sheetStart+row), bytes.Replace(intact, []byte("12345"), []byte("12346"), 1)} {
		_, err := readWorkbook(damaged)
		require.ErrorContains(t, err, "truncated or corrupt")
	}
}
