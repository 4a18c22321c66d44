package records

import (
	"image/color"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

// See journal/bugs/input/joined-manifests-share-first-directory.md.
func TestImagePathIsRelativeToItsOwnJoinedManifest(t *testing.T) {
	for name, joins := range map[string]string{
		"pattern":  "{file: '*/manifest.csv', key: id}",
		"repeated": "{file: a/manifest.csv, key: id}, {file: b/manifest.csv, key: id}",
	} {
		t.Run(name, func(t *testing.T) {
			writeFiles(t, map[string]string{
				"labels.csv":     "id,label\n1,normal\n2,pneumonia\n",
				"mapping.yaml":   "joins: [" + joins + "]",
				"a/manifest.csv": "id,image\n1,scan.png\n",
				"a/scan.png":     encodePNG(t, color.Gray{Y: 10}),
				"b/manifest.csv": "id,image\n2,scan.png\n",
				"b/scan.png":     encodePNG(t, color.Gray{Y: 200}),
			})
			mapping, err := LoadMapping("mapping.yaml")
			require.NoError(t, err)
			data, _, err := Read(scanSchema, "labels.csv", Options{Mapping: mapping})
			require.NoError(t, err)
			require.Equal(t, []string{"1 10 normal", "2 200 pneumonia"}, formatRows(data))
		})
	}
}

// See journal/bugs/input/joined-parts-share-first-notation.md.
func TestJoinedSemicolonFileHasItsOwnNotation(t *testing.T) {
	readJoin := func(semicolonName string) ([]string, *Report) {
		input := newAgeFixture("x", "2000", "id,y\n1,a\n2,a\n", "joins: [{file: 'lab_*.csv', key: id}]")
		input.otherFiles = map[string]string{"lab_b.csv": "id,x\n1,1200\n", semicolonName: "id;x\n2;1.200\n"}
		return readFormattedRows(t, input)
	}
	expectedRows, expectedReport := readJoin("lab_a.csv")
	require.NotEmpty(t, expectedReport.Issues)
	rows, report := readJoin("lab_c.csv")
	require.Equal(t, expectedRows, rows)
	require.Equal(t, expectedReport.Losses, report.Losses)
}

// requireJoinResult expects the same result for both orders of the two files that the pattern part_* matches.
func requireJoinResult(t *testing.T, input fixture, parts [2]string, rows []string, issues ...string) {
	t.Helper()
	otherFiles := input.otherFiles
	for first := range parts {
		input.otherFiles = map[string]string{}
		for name, content := range map[string]string{"part_a": parts[first], "part_b": parts[1-first]} {
			if strings.HasPrefix(content, "{") {
				name += ".ndjson"
			}
			input.otherFiles[name] = content
		}
		maps.Copy(input.otherFiles, otherFiles)
		input.requireResult(t, rows, issues...)
	}
}

func TestJoinMayMixManifestsAndEmbeddedImages(t *testing.T) {
	type row struct {
		ID    string
		Image []byte
	}
	input := fixture{
		schema: scanSchema, content: "id,label\n1,normal\n2,normal\n3,normal\n",
		mapping:    "joins: [{file: 'part_*', key: id}]",
		otherFiles: map[string]string{"scan.png": encodePNG(t, color.Gray{Y: 10})},
	}
	embedded := encodeParquet(t, row{"2", []byte(encodePNG(t, color.Gray{Y: 20}))},
		row{"3", []byte(strings.Repeat("\x1e", schema.ImageSize))})
	requireJoinResult(t, input, [2]string{"id,image\n1,scan.png\n", embedded},
		[]string{"1 10 normal", "2 20 normal", "3 30 normal"})
}

func TestEqualImagePathsConflictOnlyIfTheyNameDifferentFiles(t *testing.T) {
	for path, isConflict := range map[string]bool{"scan.png": true, "../a/scan.png": false} {
		writeFiles(t, map[string]string{
			"labels.csv":     "id,study,label\n1,s,normal\n",
			"a/manifest.csv": "study,image\ns," + path + "\n", "a/scan.png": encodePNG(t, color.Gray{Y: 10}),
			"b/manifest.csv": "study,image\ns," + path + "\n", "b/scan.png": encodePNG(t, color.Gray{Y: 200}),
		})
		data, report, err := Read(scanSchema, "labels.csv",
			Options{Mapping: Mapping{Joins: []Join{{File: "*/manifest.csv", Key: "study"}}}})
		require.NoError(t, err)
		require.Equal(t, []string{"1 10 normal"}, formatRows(data))
		isConflictingKey := func(issue Issue) bool { return issue.Kind == IssueConflictingKey }
		require.Equal(t, isConflict, slices.ContainsFunc(report.Issues, isConflictingKey), path)
	}
}

func TestJoinedLongValueHasTheNotationOfItsFile(t *testing.T) {
	input := newAgeFixture("x", "2000", "id,code,y\n1,C,a\n2,C,a\n",
		"{joins: [{file: 'part_*', key: id}], long: {code: code, value: result}, columns: {x: {codes: [C]}}}")
	requireJoinResult(t, input, [2]string{"id,result\n1,1.200\n", "id;result\n2;1.200\n"},
		[]string{"1 0 a", "2 _ a"}, "rounded_to_zero x 1", "ambiguous_number x 1")
}

func TestJoinedPatientIDIsParsedByItsOwnFile(t *testing.T) {
	input := newAgeFixture("x", "9", "visit,x,y\nu,1,a\nv,2,a\n", "joins: [{file: 'part_*', key: visit}]")
	t.Run("notation", func(t *testing.T) {
		requireJoinResult(t, input, [2]string{"visit,id\nu,12.000\n", "visit;id\nv;7\n"}, []string{"12 1 a", "7 2 a"})
	})
	t.Run("encoding", func(t *testing.T) {
		type row struct{ Visit, ID string }
		requireJoinResult(t, input, [2]string{encodeParquet(t, row{"u", "p\ufffd"}), "visit,id\nv,7\n"},
			[]string{"p\ufffd 1 a", "7 2 a"})
	})
	t.Run("key of a later join", func(t *testing.T) {
		for _, key := range []string{"id", "visit"} {
			input := newAgeFixture("x", "9", "visit,y\nu,a\nv,a\n",
				"joins: [{file: 'part_*', key: visit}, {file: lab.csv, key: "+key+"}]")
			input.otherFiles = map[string]string{"lab.csv": "id,visit,x\n12,u,1\n7,v,2\n"}
			requireJoinResult(t, input, [2]string{"visit,id\nu,12.000\n", "visit;id\nv;7\n"},
				[]string{"12 1 a", "7 2 a"})
		}
	})
}

func TestJoinedDateHasTheFormatOfItsFile(t *testing.T) {
	input := newAgeFixture("x", "110", "id,day,y\n1,01/06/2020,a\n2,01/06/2020,a\n",
		"{joins: [{file: 'part_*', key: id, file_key: patient}], date_format: DD/MM/YYYY, "+
			"columns: {x: {source: day, years_since: birth_date}}}")
	requireJoinResult(t, input, [2]string{
		`{"resourceType":"Patient","id":"1","birthDate":"1980-02-03"}` + "\n", "patient,birth_date\n2,03/02/1990\n",
	}, []string{"1 40 a", "2 30 a"})
}

func TestBinaryGroupKeysOfALaterJoinedFileAreReported(t *testing.T) {
	type row struct {
		Sample string
		Visit  []byte
	}
	input := newAgeFixture("x", "9", "id,sample,x,y\n1,r,1,a\n1,s,2,a\n1,t,2,a\n2,u,3,a\n",
		"{joins: [{file: 'part_*', key: sample}], group_by: [visit]}")
	binaryKeys := encodeParquet(t, row{"r", []byte("\x01\xff")}, row{"s", []byte("\x00A")}, row{"t", []byte("\x00a")})
	requireJoinResult(t, input, [2]string{binaryKeys, "sample,visit\nu,1\n"},
		[]string{"1 1 a", "1 2 a", "2 3 a"}, "ambiguous_binary_id visit 1")
}

// second.csv is a part of the first join only for an input file that has y itself.
func TestJoinPartsDoNotDependOnTheFirstInputFile(t *testing.T) {
	writeFiles(t, map[string]string{
		"labelled.csv": "id,y\n1,a\n", "unlabelled.csv": "id,note\n2,n\n",
		"first.csv": "id,x\n2,2\n", "second.csv": "id,x,y\n1,1,a\n2,2,b\n",
	})
	options := Options{Mapping: Mapping{Joins: []Join{{File: "first.csv", Key: "id"}, {File: "second.csv", Key: "id"}}}}
	for _, paths := range [][]string{{"labelled.csv", "unlabelled.csv"}, {"unlabelled.csv", "labelled.csv"}} {
		data, _, err := ReadFiles(newAgeFixture("x", "9", "", "").schema, paths, options)
		require.NoError(t, err)
		require.ElementsMatch(t, []string{"1 1 a", "2 2 b"}, formatRows(data))
	}
}

func TestSkippedFileCountsThePatientsThatAJoinSupplies(t *testing.T) {
	type visitRow struct{ Visit float64 }
	type patientRow struct{ Visit, ID string }
	for name, files := range map[string]map[string]string{
		"notation":     {"skipped": "visit,note\n2,n\n", "part_b": "visit,id\n2,12.000\n"},
		"Parquet join": {"skipped": "visit,note\n2,n\n", "part_b": encodeParquet(t, patientRow{"2", "12"})},
		"rounded key":  {"skipped": encodeParquet(t, visitRow{2}, visitRow{1 << 60}), "part_b": "visit,id\n2,12\n"},
	} {
		t.Run(name, func(t *testing.T) {
			files["usable"], files["part_a"] = "visit,x,y\n1,1,a\n", "visit;id\n1;7\n"
			writeFiles(t, files)
			_, report, err := ReadUsableFiles(newAgeFixture("x", "9", "", "").schema, []string{"usable", "skipped"},
				Options{Mapping: Mapping{Joins: []Join{{File: "part_*", Key: "visit"}}}})
			require.NoError(t, err)
			require.Equal(t, 1, report.Losses.SkippedPatientCount)
		})
	}
}
