package training

import (
	"archive/zip"
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"image"
	"image/png"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/test/slowtest"
	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"
)

var (
	isolationTable = schema.MustParse(
		`{name: t, kind: table, patient_id: patient, max_rows_per_patient: 2, label: label,
		columns: [{name: x, type: integer, min: 0, max: 99}, {name: ward, type: category, values: [a, b]},
		{name: label, type: category, values: [a, b]}]}`,
	)
	isolationCourses = schema.MustParse(
		`{name: t, kind: course, patient_id: patient, time: {name: hour, unit: hour, max: 48},
		event: label, columns: [{name: age, type: integer, min: 0, max: 99, static: true},
		{name: x, type: integer, min: 0, max: 99}, {name: label, type: category, values: [a, b]}]}`,
	)
	isolationSurvival = schema.MustParse(
		`{name: t, kind: course, patient_id: patient, time: {name: hour, unit: hour, max: 48},
		event: label, columns: [{name: age, type: integer, min: 0, max: 99, static: true},
		{name: label, type: category, values: [a, b]}]}`,
	)
	isolationDerived = schema.MustParse(
		`{name: t, kind: table, patient_id: patient, max_rows_per_patient: 2, label: label,
		time: {name: hour, unit: hour}, constraints: ["x >= peak"], columns: [{name: x, type: integer, min: 0, max: 99},
		{name: peak, type: integer, min: 0, max: 99, derive: {from: x, aggregate: max, window: 6}},
		{name: label, type: category, values: [a, b]}]}`,
	)
	isolationScans = schema.MustParse(`{name: t, kind: scan, patient_id: patient, max_rows_per_patient: 2, label: label,
		columns: [{name: image, type: image, height: 28, width: 28}, {name: label, type: category, values: [a, b]}]}`)
)

// exportRecord is a record in any format. Visits are few, so that patients share them.
type exportRecord struct{ Patient, Encounter, X, Label, Note string }

var cellFragments = []string{
	"", "a", "b", "7", "42", "0.01", "1e308", "<5", "NA", " ", `"`, `""`, `\"`, `\`, ",", ";", "\t", "\n", "\r\n", "é",
	"\n3,0,50,b,x\n", "\n4,1,b\n", "\nnew,0,50,a,x\n", "patient,encounter,x,label,note", "a.png", "b.png", "Patient/3",
}

func drawRecord(random *rand.Rand, patient string) exportRecord {
	drawCell := func(validValues ...string) (cell string) {
		if random.IntN(2) == 0 {
			return validValues[random.IntN(len(validValues))]
		}
		for range random.IntN(6) {
			cell += cellFragments[random.IntN(len(cellFragments))]
		}
		return cell
	}
	return exportRecord{
		patient,
		drawCell("0", "1"),
		drawCell("7", "42", "a.png", "b.png"),
		drawCell("a", "b"),
		drawCell(""),
	}
}

func (r exportRecord) listCells() []string {
	return []string{r.Patient, r.Encounter, r.X, r.Label, r.Note}
}

var exportHeader = exportRecord{"patient", "encounter", "x", "label", "note"}

func encodeCSV(t *testing.T, rows []exportRecord) []byte {
	var content bytes.Buffer
	writer := csv.NewWriter(&content)
	for _, row := range slices.Concat([]exportRecord{exportHeader}, rows) {
		require.NoError(t, writer.Write(row.listCells()))
	}
	writer.Flush()
	return content.Bytes()
}

func encodeParquet(t *testing.T, rows []exportRecord) []byte {
	var content bytes.Buffer
	require.NoError(t, parquet.Write(&content, rows, parquet.MaxRowsPerRowGroup(7)))
	return content.Bytes()
}

func encodeWorkbook(t *testing.T, rows []exportRecord) []byte {
	workbook := excelize.NewFile()
	for index, row := range slices.Concat([]exportRecord{exportHeader}, rows) {
		require.NoError(t, workbook.SetSheetRow("Sheet1", fmt.Sprint("A", index+1), new(row.listCells())))
	}
	content, err := workbook.WriteToBuffer()
	require.NoError(t, err)
	return content.Bytes()
}

// encodeFHIR writes a Bundle for each record. All use one URN, which is local to its Bundle.
func encodeFHIR(t *testing.T, rows []exportRecord) (content []byte) {
	quoteText := func(text string) []byte {
		quoted, err := json.Marshal(text)
		require.NoError(t, err)
		return quoted
	}
	for _, row := range rows {
		content = fmt.Appendf(
			content,
			`{"resourceType":"Bundle","entry":[{"fullUrl":"urn:uuid:1","resource":`+
				`{"resourceType":"Patient","id":%s}},{"resource":{"resourceType":"Observation","id":"1","status":%s,`+
				`"subject":{"reference":"urn:uuid:1"},"encounter":{"reference":%s},"code":{"coding":[{"code":"x"}]},`+
				`"valueString":%s,"component":[{"code":{"coding":[{"code":"label"}]},"valueString":%s}]}}]}`+"\n",
			quoteText(
				row.Patient,
			),
			quoteText(row.Note),
			quoteText(row.Encounter),
			quoteText(row.X),
			quoteText(row.Label),
		)
	}
	return content
}

func encodeNumPy(t *testing.T, rows []exportRecord) []byte {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	addArray := func(name, dataType, itemShape string, itemSize int, getItem func(exportRecord) string) {
		header := fmt.Sprintf(
			"{'descr': '%s', 'fortran_order': False, 'shape': (%d,%s), }\n",
			dataType,
			len(rows),
			itemShape,
		)
		array := append([]byte("\x93NUMPY\x01\x00"), byte(len(header)), 0)
		array = append(array, header...)
		for _, row := range rows {
			array = append(array, append([]byte(getItem(row)), make([]byte, itemSize)...)[:itemSize]...)
		}
		entry, err := archive.Create(name + ".npy")
		require.NoError(t, err)
		_, err = entry.Write(array)
		require.NoError(t, err)
	}
	addArray("patient", "|S16", "", 16, func(row exportRecord) string { return row.Patient })
	addArray("labels", "|S16", "", 16, func(row exportRecord) string { return row.Label })
	addArray("images", "|u1", "28,28", schema.ImageSize, func(row exportRecord) string { return row.X })
	require.NoError(t, archive.Close())
	return content.Bytes()
}

func writeImage(t *testing.T, path string, level byte) {
	var content bytes.Buffer
	scan := &image.Gray{Pix: bytes.Repeat([]byte{level}, schema.ImageSize), Stride: 28, Rect: image.Rect(0, 0, 28, 28)}
	require.NoError(t, png.Encode(&content, scan))
	require.NoError(t, os.WriteFile(path, content.Bytes(), 0o600))
}

type exportFormat struct {
	path    string
	encode  func(*testing.T, []exportRecord) []byte
	schema  *schema.Schema
	mapping records.Mapping
}

// readExport returns the rows of each patient, and the report.
func (f exportFormat) readExport(t *testing.T, rows, joinedRows []exportRecord) (map[string]string, *records.Report) {
	require.NoError(t, os.WriteFile(f.path, f.encode(t, rows), 0o600))
	joined := bytes.Replace(encodeCSV(t, joinedRows), []byte("label"), []byte("ward"), 1)
	require.NoError(t, os.WriteFile("wards.csv", joined, 0o600))
	data, report, err := records.Read(f.schema, f.path, records.Options{Mapping: f.mapping})
	require.NoError(t, err)
	return listPatientRows(data), report
}

func listPatientRows(data *dataset.Dataset) map[string]string {
	rowsByID := map[string]string{}
	for row, patient := range data.Patients {
		for index, cells := range data.Columns {
			size := data.Schema.Columns[index].CellSize()
			rowsByID[data.PatientIDs[patient]] += string(cells[row*size:][:size])
		}
	}
	return rowsByID
}

// The added patient has several spellings of one ID, and any number of records that name no patient. None causes an error.
func TestAddedPatientChangesNoOtherRowAndEachScoreByAtMostOne(t *testing.T) {
	slowtest.SkipIfShort(t)
	joins := []records.Join{{File: "wards.csv", Key: "encounter"}}
	codes := map[string]records.ColumnMapping{"x": {Codes: []string{"x"}}, "label": {Codes: []string{"label"}}}
	manifest := records.Mapping{Columns: map[string]records.ColumnMapping{"image": {Source: "x"}}}
	long := records.Mapping{
		Joins: joins, Long: &records.LongLayout{Code: "label", Value: []string{"x"}, Unit: "note", Status: "encounter"},
		Columns: map[string]records.ColumnMapping{
			"x": {
				Codes: []string{"a"},
			},
			"label": {Codes: []string{"b"}, Values: map[string]string{"7": "b"}, Default: "a"},
		},
	}
	for name, format := range map[string]exportFormat{
		"CSV":         {"input.csv", encodeCSV, isolationTable, records.Mapping{Joins: joins}},
		"grouped CSV": {"input.csv", encodeCSV, isolationTable, records.Mapping{Joins: joins, GroupBy: []string{"encounter"}}},
		"long CSV":    {"input.csv", encodeCSV, isolationTable, long},
		"Parquet":     {"input.parquet", encodeParquet, isolationTable, records.Mapping{Joins: joins}},
		"Excel":       {"input.xlsx", encodeWorkbook, isolationTable, records.Mapping{Joins: joins}},
		"FHIR":        {"input.ndjson", encodeFHIR, isolationTable, records.Mapping{Joins: joins, Columns: codes, PatientKey: "id"}},
		"NumPy":       {"input.npz", encodeNumPy, isolationScans, records.Mapping{}},
		"manifest":    {"input.csv", encodeCSV, isolationScans, manifest},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			writeImage(t, "a.png", 10)
			writeImage(t, "b.png", 200)
			usablePatientCount := 0
			for seed := range uint64(40) {
				usablePatientCount += requireIsolation(t, format, seed)
			}
			require.Greater(t, usablePatientCount, 60)
		})
	}
}

// requireIsolation compares a random export with its neighbor, and returns its number of usable patients.
func requireIsolation(t *testing.T, format exportFormat, seed uint64) int {
	random := rand.New(rand.NewPCG(seed, 1))
	spellings := []string{"1001", "01001", "1001.0", "1,001", "1.001E3", "Patient/1001", "", "1.001", "#REF!"}
	if seed%4 == 0 {
		spellings = []string{"smith", "Smith", ""}
	}
	var files, neighborFiles [2][]exportRecord
	for index := range files {
		for range 20 {
			files[index] = append(files[index], drawRecord(random, fmt.Sprint(random.IntN(10))))
		}
		neighborFiles[index] = slices.Clone(files[index])
		for range random.IntN(30) {
			added := drawRecord(random, spellings[random.IntN(len(spellings))])
			neighborFiles[index] = slices.Insert(neighborFiles[index], random.IntN(len(neighborFiles[index])+1), added)
		}
		// The first record is the one that could be taken for a part of the header.
		first := exportRecord{Patient: spellings[0], X: []string{"kg", "(mg/dL)", "x"}[random.IntN(3)]}
		neighborFiles[index] = slices.Insert(neighborFiles[index], 0, first)
	}
	rows, report := format.readExport(t, files[0], files[1])
	neighborRows, neighborReport := format.readExport(t, neighborFiles[0], neighborFiles[1])
	delete(neighborRows, spellings[0])
	require.Equal(t, rows, neighborRows, "seed %d", seed)
	previous := &noisyCounts{PatientCount: 9, CountsByOutcome: map[string]map[string]int{"label": {"a": 12, "b": 5}}}
	sample := batch.New(format.schema, 1)
	// At the scales 0 and 1, every term of a score decides it in some of these small exports.
	for _, scale := range []int{0, 1, 71} {
		requireCloseScores(
			t,
			InputCheck{input: report, previous: previous, previousSample: sample},
			neighborReport,
			scale,
		)
	}
	return len(rows)
}

// requireCloseScores compares each limit of check with that for the input neighbor.
func requireCloseScores(t *testing.T, check InputCheck, neighbor *records.Report, scale int) {
	limits := check.listLimits(scale)
	check.input = neighbor
	neighborLimits := check.listLimits(scale)
	require.Len(t, neighborLimits, len(limits))
	for index, limit := range limits {
		require.InDelta(
			t,
			limit.score,
			neighborLimits[index].score,
			1,
			"%s; %s",
			limit.message,
			neighborLimits[index].message,
		)
	}
}

// drawTimedRecord returns a line with the fields of timedHeader. The usual values leave most patients one stay.
func drawTimedRecord(random *rand.Rand, patient string) string {
	choose := func(values ...string) string { return values[random.IntN(len(values))] }
	chooseRarely := func(usual string, others ...string) string {
		if random.IntN(12) > 0 {
			return usual
		}
		return choose(others...)
	}
	hour := random.IntN(12)
	return strings.Join([]string{
		patient,
		chooseRarely("s", "t", ""),
		chooseRarely(fmt.Sprint(hour), "", "-3", "99", "x", "90 min", "1:30"),
		chooseRarely("2024-03-02 01:00", "2024-03-02 01:00:00", "2024-03-02", "2024-05-01 08:00", ""),
		chooseRarely(
			fmt.Sprintf("2024-03-02 %02d:10", hour),
			"2024-03-02",
			"2024-03-02 24:00",
			"2024-03-02T05:00Z",
			"",
		),
		chooseRarely("50", "51", "70", "", "x"),
		chooseRarely(choose("7", "42"), "", "999", "0.01"),
		chooseRarely(choose("a", "a", "b"), "", "x"),
		choose("X", "X", "D"),
		chooseRarely("F", "C", "W"),
	}, ",") + "\n"
}

const timedHeader = "patient,fall,hour,start,at,age,x,label,code,status\n"

func TestAddedPatientChangesNoOtherCourseOrDerivedCellAndEachScoreByAtMostOne(t *testing.T) {
	const long = "long: {code: code, value: x, status: status}\ncolumns: {x: {codes: X}, " +
		"label: {codes: D, default: a, values: {7: a, 42: b}}, "
	const dates = "hour: {source: at, time_since: start}}\n"
	for name, input := range map[string]export{
		"wide course":         {schema: isolationCourses},
		"wide course by stay": {schema: isolationCourses, mapping: "{time_per: fall, order_by: at}"},
		"wide course, dates":  {schema: isolationCourses, mapping: "columns: {" + dates},
		"long course":         {schema: isolationCourses, mapping: long + "}"},
		"long course, dates":  {schema: isolationCourses, mapping: long + dates + "time_per: start\norder_by: at"},
		"survival":            {schema: isolationSurvival},
		"survival, dates":     {schema: isolationSurvival, mapping: "columns: {" + dates},
		"wide derived":        {schema: isolationDerived},
		"wide derived, dates": {schema: isolationDerived, mapping: "order_by: at"},
		"long derived":        {schema: isolationDerived, mapping: long + "}\ngroup_by: hour"},
		"long derived, dates": {schema: isolationDerived, mapping: long + "}\ngroup_by: fall\norder_by: at"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			readLines := func(lines []string) (map[string]string, *InputCheck) {
				input.content = timedHeader + strings.Join(lines, "")
				check, data := input.newCheck(t, nil, gateOptions)
				return listPatientRows(data), check
			}
			random, usablePatientCount := rand.New(rand.NewPCG(1, 2)), 0
			for range 40 {
				var lines []string
				for range 30 {
					lines = append(lines, drawTimedRecord(random, fmt.Sprint(random.IntN(8))))
				}
				rows, check := readLines(lines)
				for range 1 + random.IntN(12) {
					lines = slices.Insert(lines, random.IntN(len(lines)+1), drawTimedRecord(random, "added"))
				}
				neighborRows, neighbor := readLines(lines)
				delete(neighborRows, "added")
				require.Equal(t, rows, neighborRows, input.content)
				check.previous = &noisyCounts{
					PatientCount:    9,
					CountsByOutcome: map[string]map[string]int{"label": {"a": 12, "b": 5}},
				}
				check.previousSample = batch.New(input.schema, 1)
				for _, scale := range []int{0, 1, 71} {
					requireCloseScores(t, *check, neighbor.input, scale)
				}
				usablePatientCount += len(rows)
			}
			require.Greater(t, usablePatientCount, 100)
		})
	}
}

func TestOnePatientChangesEachScoreByAtMostOneAtAnySize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		patientCount := random.IntN(4000<<random.IntN(8)) >> random.IntN(4)
		drawCount := func() int { return random.IntN(patientCount+1) >> random.IntN(12) }
		column := records.ColumnLosses{
			FirstRowMisreadCount: drawCount(),
			MisreadShareSum:      drawCount(),
			ReadCount:            drawCount(),
			MisreadCount:         drawCount(),
			ErasedCount:          drawCount(),
			MixedCount:           drawCount(),
			HasDefaultOutcome:    true,
		}
		join := records.JoinLosses{
			MatchedPatientCount:   drawCount(),
			UnmatchedPatientCount: drawCount(),
			HasPatientIDs:         random.IntN(2) == 0,
		}
		class := records.ClassLosses{KeptCount: drawCount(), DroppedCount: drawCount()}
		other := records.ClassLosses{Name: "other", KeptCount: drawCount()}
		outcome := records.OutcomeLosses{UnsettledCount: drawCount(), Classes: []records.ClassLosses{class, other}}
		report := records.Report{PatientCount: patientCount - drawCount(), Losses: records.Losses{
			PatientCount:            patientCount,
			UnusablePatientCount:    drawCount(),
			InformativePatientCount: patientCount - drawCount(),
			OmittedPatientCount:     drawCount(),
			Columns:                 []records.ColumnLosses{column},
			Joins:                   []records.JoinLosses{join},
			Outcomes:                []records.OutcomeLosses{outcome},
		}}
		neighbor := report
		neighbor.Losses.PatientCount++
		neighbor.UnattributedRecordCount += random.IntN(9000)
		for _, count := range []*int{
			&neighbor.PatientCount, &neighbor.Losses.UnusablePatientCount, &neighbor.Losses.InformativePatientCount,
			&neighbor.Losses.OmittedPatientCount, &column.FirstRowMisreadCount, &column.MisreadShareSum, &column.MixedCount, &join.MatchedPatientCount,
			&join.UnmatchedPatientCount, &class.KeptCount, &class.DroppedCount, &other.KeptCount, &outcome.UnsettledCount,
			[]*int{&column.ReadCount, &column.MisreadCount, &column.ErasedCount}[random.IntN(3)],
		} {
			*count += random.IntN(2)
		}
		neighbor.Losses.Columns, neighbor.Losses.Joins = []records.ColumnLosses{column}, []records.JoinLosses{join}
		outcome.Classes = []records.ClassLosses{class, other}
		neighbor.Losses.Outcomes = []records.OutcomeLosses{outcome}
		requireCloseScores(t, InputCheck{
			input: &report, mapping: records.Mapping{MinPatientCount: random.IntN(2) * drawCount()},
			previous: &noisyCounts{
				drawCount() - 50, map[string]map[string]int{"": {"": drawCount() - 50}}, 20, random.IntN(2) == 0,
			},
		}, &neighbor, 71)
	}
}

func TestOnePatientMovesTheReleasedCountsWithinTheirSensitivity(t *testing.T) {
	data := &dataset.Dataset{
		Schema: schema.MustParse(`{name: t, kind: table, patient_id: id, max_rows_per_patient: 9, outcomes: [y, x],
columns: [{name: w, type: category, values: [a, b]}, {name: x, type: category, values: [a, b]}, {name: y, type: category, values: [a, b, c, d, e]}]}`),
		Columns: [][]byte{
			nil,
			{0, 1, 0, 0, 0, 0, 0},
			{4, 4, 0, 4, 1, 2, 3},
		},
		Patients:     make([]uint32, 7),
		PatientCount: 1,
	}
	counts, sensitivity := countPatients(data)
	require.Equal(t, []int64{1, 1, 1, 0, 0, 1, 1, 1}, counts)
	squaredNorm := int64(0)
	for _, count := range counts {
		squaredNorm += count * count
	}
	require.LessOrEqual(t, squaredNorm, sensitivity*sensitivity)
}
