package source

import (
	"archive/zip"
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"
)

const (
	sheetStart = `<worksheet><sheetData><row><c><v>a</v></c><c><v>b</v></c></row>`
	sheetEnd   = `</sheetData></worksheet>`
)

func buildWorkbook(t testing.TB, sheet string) []byte {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	for name, document := range map[string]string{
		"_rels/.rels":                `<Relationships><Relationship Id="1" Type="x/officeDocument" Target="xl/workbook.xml"/></Relationships>`,
		"xl/_rels/workbook.xml.rels": `<Relationships><Relationship Id="1" Type="x/worksheet" Target="/xl/data.xml"/></Relationships>`,
		"xl/workbook.xml":            `<workbook><sheets><sheet name="Data" r:id="1"/><sheet name="Module" r:id=""/></sheets></workbook>`,
		`xl\SharedStrings.xml`:       `<sst><si/><si><r><t>ri</t></r><r><t>ch</t></r><rPh><t>hint</t></rPh></si><si><t>&bad;</t></si></sst>`,
		"xl/data.xml":                sheet,
	} {
		part, err := archive.CreateHeader(&zip.FileHeader{Name: name})
		require.NoError(t, err)
		_, err = part.Write([]byte(document))
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return content.Bytes()
}

// readWorkbook returns the first two fields of each row as "LINE:A|B".
func readWorkbook(content []byte) (rows []string, malformedLines []int, err error) {
	var table Table
	if err := table.openExcel(bytes.NewReader(content), int64(len(content)), Options{Required: []string{"a", "b"}}); err != nil {
		return nil, nil, err
	}
	err = table.ReadBlocks([]int{0, 1}, func(decode func() *Block) error {
		block := decode()
		for row, line := range block.Lines {
			rows = append(rows, fmt.Sprintf("%d:%s|%s", line, block.Columns[0][row], block.Columns[1][row]))
		}
		malformedLines = append(malformedLines, block.MalformedLines...)
		return nil
	})
	return rows, malformedLines, err
}

func TestExcelReadsEveryCellSyntax(t *testing.T) {
	for row, expected := range map[string]string{
		`<row r="7"><c r="B7" s="1"><v>1.5</v></c></row>`:                             "7:|1.5",
		`<row/><row><c/><c t="s"><v> 1 </v></c></row>`:                                "3:|rich",
		"<x:row>\n<x:c\nt = 's' x='>\"' r = 'b2'> <x:v>1</x:v > </x:c></x:row>":       "2:|rich",
		`<row><c><f>A1&gt;2</f><v>0</v></c><c><f t="shared"/><v/></c></row>`:          "2:0|",
		`<row><c t="inlineStr"><v>x</v><is><t>&lt;5 &#181;g</t></is></c></row>`:       "2:<5 µg|",
		`<!-- <row> --><row><c><v>a<![CDATA[</row>]]><?p <c> ?>b</v></c></row>`:       "2:a</row>b|",
		`<row><c><v>_x005F_x000D_</v></c><c><v>_xD83D__xDE00__x0041_</v></c></row>`:   "2:_x000D_|😀A",
		`<row><c r="B2"><v>2</v></c><c r="A2"><v>1</v></c><c r="XFD2" s="1" /></row>`: "2:1|2",
	} {
		rows, malformedLines, err := readWorkbook(buildWorkbook(t, sheetStart+row+sheetEnd))
		require.NoError(t, err, row)
		require.Equal(t, []string{expected}, rows, row)
		require.Empty(t, malformedLines, row)

		whole, split := newXMLScanner(strings.NewReader(row)), newXMLScanner(iotest.OneByteReader(strings.NewReader(row)))
		for whole.scanTag() {
			require.True(t, split.scanTag(), row)
			require.Equal(t, [][]byte{whole.rawText, whole.name, whole.attributes}, [][]byte{split.rawText, split.name, split.attributes})
		}
	}
}

func TestExcelDecodesDeclaredEncoding(t *testing.T) {
	rows, _, err := readWorkbook(buildWorkbook(t, `<?xml version="1.0" encoding="windows-1252"?>`+sheetStart+"<row><c><v>\xb5g</v></c></row>"+sheetEnd))
	require.NoError(t, err)
	require.Equal(t, []string{"2:µg|"}, rows)
}

func TestExcelSkipsOnlyMalformedRow(t *testing.T) {
	for _, cell := range []string{
		`<c t="s"><v>2</v></c>`, `<c t="s"><v>3</v></c>`, `<c t="s"><v>x</v></c>`, `<c r="2"/>`,
		`<c r="ZZZZZZZZZZZZZZZ2"><v>1</v></c>`, `<c><v>A & E</v></c>`, `<c><v>1<b/>2</v></c>`,
	} {
		rows, malformedLines, err := readWorkbook(buildWorkbook(t, sheetStart+"<row>"+cell+"</row><row><c><v>1</v></c></row>"+sheetEnd))
		require.NoError(t, err, cell)
		require.Equal(t, []string{"3:1|"}, rows, cell)
		require.Equal(t, []int{2}, malformedLines, cell)
	}
}

func TestExcelRefusesDamagedSheet(t *testing.T) {
	const row = `<row><c><v>12345</v></c></row>`
	_, _, err := readWorkbook(buildWorkbook(t, sheetStart+row))
	require.ErrorContains(t, err, "truncated or corrupt")
	_, _, err = readWorkbook(bytes.Replace(buildWorkbook(t, sheetStart+row+sheetEnd), []byte("12345"), []byte("12346"), 1))
	require.ErrorContains(t, err, "checksum")
}

func TestExcelMatchesExcelize(t *testing.T) {
	random, workbook := rand.New(rand.NewPCG(1, 2)), excelize.NewFile()
	drawValue := func() any {
		values := []any{nil, true, random.Int(), random.NormFloat64(), time.Unix(random.Int64N(2e9), 0).UTC(),
			fmt.Sprint(` <&"'>`, random.IntN(99), "\r\n\tµ漢 "), "_x0041_"}
		return values[random.IntN(len(values))]
	}
	require.NoError(t, workbook.SetSheetRow("Sheet1", "A1", &[]any{"a", "b"}))
	for line := 2; line < 3*blockRowCount; line += 1 + random.IntN(2) {
		require.NoError(t, workbook.SetSheetRow("Sheet1", fmt.Sprint("A", line), &[]any{drawValue(), drawValue()}))
	}
	content, err := workbook.WriteToBuffer()
	require.NoError(t, err)
	storedRows, err := workbook.GetRows("Sheet1", excelize.Options{RawCellValue: true})
	require.NoError(t, err)
	var expected []string
	for index, values := range storedRows[1:] {
		if values = append(values, "", ""); !isBlankRow(values) {
			expected = append(expected, fmt.Sprintf("%d:%s|%s", index+2, values[0], values[1]))
		}
	}
	rows, _, err := readWorkbook(content.Bytes())
	require.NoError(t, err)
	require.Equal(t, expected, rows)
}

func TestSerialDateMatchesExcelize(t *testing.T) {
	for _, hasEpoch1904 := range []bool{false, true} {
		workbook := excelize.NewFile()
		require.NoError(t, workbook.SetWorkbookProps(&excelize.WorkbookPropsOptions{Date1904: &hasEpoch1904}))
		require.NoError(t, workbook.SetCellStr("Sheet1", "A1", "a"))
		content, err := workbook.WriteToBuffer()
		require.NoError(t, err)
		var table Table
		require.NoError(t, table.openExcel(bytes.NewReader(content.Bytes()), int64(content.Len()), Options{}))
		for _, serial := range []float64{61, 62.5, 44986.375, 44986.99999999, 45000.041666666664, 2958465} {
			expected, err := excelize.ExcelDateToTime(serial, hasEpoch1904)
			require.NoError(t, err)
			date, isDate := table.ParseSerialDate(fmt.Sprint(serial))
			require.True(t, isDate)
			require.Equal(t, expected, date, serial)
		}
	}
}

func FuzzExcelSheet(f *testing.F) {
	f.Add(`<row r="2"><c r="A2" t="s"><v>1</v></c><c t='inlineStr'><is><t>_x0041_&amp;<![CDATA[x]]></t></is></c></row>` + sheetEnd)
	f.Fuzz(func(t *testing.T, sheet string) {
		rows, malformedLines, _ := readWorkbook(buildWorkbook(t, sheetStart+sheet))
		require.LessOrEqual(t, len(rows)+len(malformedLines), strings.Count(sheet, "row"))
	})
}
