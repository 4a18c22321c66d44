package records

import (
	"fmt"
	"image/color"
	"maps"
	"os"
	"strings"
	"testing"

	"cirrus.example/cirrus/internal/format/schema"
	"github.com/stretchr/testify/require"
)

func newVisitFixture(labels, join string) fixture {
	return fixture{
		content:    "id,visit,heart_rate\n1,0,60\n2,0,70\n3,0,80\n",
		otherFiles: map[string]string{"labels.csv": labels},
		mapping: "{joins: [{file: labels.csv, " + join + "}], " +
			"columns: {sex: {absent: true}, crp: {absent: true}, sepsis: {default: 0}}}",
	}
}

func TestJoinSuppliesThePatientIDOfALaterJoin(t *testing.T) {
	fixture{
		content: "visit,heart_rate,crp,sex\na,60,1,F\nb,70,2,M\n",
		otherFiles: map[string]string{
			"visits.csv": "visit,id\na,1\nb,2\n", "labels.csv": "id,visit,sepsis\n2,a,1\n1,a,0\n2,b,1\n",
		},
		mapping: "joins: [{file: visits.csv, key: visit}, {file: labels.csv, key: visit}]",
	}.requireResult(t, []string{"1 60 1 F 0", "2 70 2 M 1"})
}

func TestJoinReadsEveryPart(t *testing.T) {
	input := fixture{
		content: "id,heart_rate,sepsis\n1,60,0\n2,70,1\n",
		otherFiles: map[string]string{
			"people-1.csv": "id,sex,crp\n1,F,1\n",
			"people-2.csv": "crp;sex;id\n2;M;2\n",
			"other.csv":    "id,sepsis\n",
		},
	}
	for _, input.mapping = range []string{
		"joins: [{file: 'people-*.csv', key: id}]", "joins: [{file: people-1.csv, key: id}, {file: people-2.csv, key: id}]",
	} {
		input.requireResult(t, []string{"1 60 1 F 0", "2 70 2 M 1"})
	}
	input.mapping = "joins: [{file: 'people-*.csv', key: id}, {file: other.csv, key: id}]"
	input.requireResult(t, []string{"1 60 1 F 0", "2 70 2 M 1"}, "unused_join other.csv 1")
	input.otherFiles["people-3.csv"] = "id,sex,crp (mg/dL)\n"
	_, _, err := input.readInput(t)
	require.ErrorContains(t, err, "people-3.csv: expected the fields")
}

// See journal/bugs/files/join-beside-a-linked-mapping.md.
func TestJoinedFileFollowsTheParentOfALinkedDirectory(t *testing.T) {
	writeFiles(t, map[string]string{
		"labels.csv": "other", "disk/labels.csv": "expected",
		"disk/mapping.yaml":     "joins: [{file: labels.csv, key: id}]",
		"disk/day/mapping.yaml": "joins: [{file: ../labels.csv, key: id}]",
	})
	require.NoError(t, os.Symlink("disk/day", "current"))
	readJoinedFile := func(mappingPath string) string {
		mapping, err := LoadMapping(mappingPath)
		require.NoError(t, err)
		content, err := os.ReadFile(mapping.Joins[0].File)
		require.NoError(t, err)
		return string(content)
	}
	for name, suffix := range map[string]string{"mapping path": "/../mapping.yaml", "join path": "/mapping.yaml"} {
		require.Equal(t, "expected", readJoinedFile("disk/day"+suffix))
		actual := readJoinedFile("current" + suffix)
		t.Run(name, func(t *testing.T) {
			require.Equal(t, "expected", actual)
		})
	}
}

// See journal/bugs/input/encounter-path-keys-collapse.md.
func TestDistinctEncounterPathsAreDistinctJoinKeys(t *testing.T) {
	writeFiles(t, map[string]string{
		"input.csv":    "id,study,label\n1,P1/encounter/1,normal\n2,P2/encounter/1,pneumonia\n",
		"manifest.csv": "study,image\nP1/encounter/1,0.png\nP2/encounter/1,1.png\n",
		"mapping.yaml": "joins: [{file: manifest.csv, key: study}]",
		"0.png":        encodePNG(t, color.Gray{Y: 10}),
		"1.png":        encodePNG(t, color.Gray{Y: 200}),
	})
	mapping, err := LoadMapping("mapping.yaml")
	require.NoError(t, err)
	data, _, err := Read(scanSchema, "input.csv", Options{Mapping: mapping})
	require.NoError(t, err)
	require.Equal(t, []string{"1 10 normal", "2 200 pneumonia"}, formatRows(data))
}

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

func TestOnePatientChangesTheCountsOfAJoinByAtMostOne(t *testing.T) {
	repeatFormat := func(format string) (text string) {
		for index := range 300 {
			text += fmt.Sprintf(format, index)
		}
		return text
	}
	for name, test := range map[string]struct{ joined, addedRecords, addedJoined string }{
		"unmatched visits":          {"visit,sepsis\na,1\n", "", repeatFormat("v%d,1\n")},
		"unmatched visits with IDs": {"id,visit,sepsis\n1,a,1\n", "", repeatFormat("2,v%d,1\n")},
		"half matched, with IDs":    {"id,visit,sepsis\n1,a,1\n", "2,v0\n", repeatFormat("2,v%d,1\n")},
		"shared lookup table":       {"visit,sepsis\na,1\n" + repeatFormat("v%d,1\n"), repeatFormat("2,v%d\n"), ""},
	} {
		countLosses := func(addedRecords, addedJoined string) JoinLosses {
			_, report, err := fixture{
				content:    "id,visit\n1,a\n" + addedRecords,
				otherFiles: map[string]string{"cases.csv": test.joined + addedJoined},
				mapping: "{joins: [{file: cases.csv, key: visit}], " +
					"columns: {sex: {absent: true}, crp: {absent: true}, heart_rate: {absent: true}}}",
			}.readInput(t)
			require.NoError(t, err, name)
			return report.Losses.Joins[0]
		}
		base := countLosses("", "")
		neighbor := countLosses(test.addedRecords, test.addedJoined)
		require.Contains(t, [][2]int{{0, 0}, {1, 0}, {0, 1}}, [2]int{
			neighbor.MatchedPatientCount - base.MatchedPatientCount,
			neighbor.UnmatchedPatientCount - base.UnmatchedPatientCount,
		}, name)
	}
}

type numericVisitRow[Key any] struct {
	ID        int `parquet:"id"`
	Visit     Key `parquet:"visit"`
	HeartRate int `parquet:"heart_rate"`
}

type numericLabelRow[Key any] struct {
	Visit  Key `parquet:"visit"`
	Sepsis int `parquet:"sepsis"`
}

func TestLargeIntegerKeysMatchExactly(t *testing.T) {
	input := newVisitFixture("visit,sepsis\n9007199254740992,0\n9007199254740993,1\n", "key: visit")
	input.name = "input.parquet"
	input.content = encodeParquetWith(t, []numericVisitRow[int64]{{1, 1 << 53, 60}, {2, 1<<53 + 1, 70}})
	input.requireResult(t, []string{"1 60 _ _ 0", "2 70 _ _ 1"})
}

func TestJoinedRowHasOneOwner(t *testing.T) {
	const defaults = "1 60 _ _ 0, 2 70 _ _ 0, 3 80 _ _ 0"
	const oneCase = "1 60 _ _ 0, 2 70 _ _ 1, 3 80 _ _ 0"
	for name, test := range map[string]struct{ labels, join, expected string }{
		"own patient":  {"id,visit,sepsis\n9,0,0\n002,0,1\n3,0,0\n", "key: visit", oneCase + " | unmatched_key labels.csv 1"},
		"file_key id":  {"id,sepsis\n70,1\n", "key: heart_rate, file_key: id", oneCase + " | unmatched_key labels.csv 2"},
		"shared key":   {"visit,sepsis\n0,1\n", "key: visit", "shared_key labels.csv 3"},
		"lookup table": {"visit,sepsis\n0,1\n,0\n", "key: visit, lookup: true", "1 60 _ _ 1, 2 70 _ _ 1, 3 80 _ _ 1"},
		"blank IDs": {
			"id,visit,sepsis\n2,0,1\n,0,1\nNA,QC1,1\n", "key: visit",
			oneCase + " | unattributed_joined_row labels.csv 2, unmatched_key labels.csv 2",
		},
		"blank key": {
			"id,visit,sepsis\n2,,1\n3,malformed\n", "key: visit",
			defaults + " | empty_column sepsis 3, malformed_record labels.csv 1, unattributed_joined_row labels.csv 1, unmatched_key labels.csv 3",
		},
		"contradiction": {"id,sepsis\n1,0\n1,0.0\n2,0\n2,1\n3,0\n", "key: id", "1 60 _ _ 0, 3 80 _ _ 0 | conflicting_key sepsis 1, no_label sepsis 1"},
		"blank copy":    {"id,sepsis\n1,0\n2,\n2,1\n2,NA\n3,0\n", "key: id", oneCase},
		"keep first":    {"id,sepsis\n1,0\n2,1\n2,0\n3,0\n", "key: id, keep: first", oneCase},
		"keep last":     {"id,sepsis\n1,0\n2,0\n2,1\n3,0\n", "key: id, keep: last", oneCase},
	} {
		t.Run(name, func(t *testing.T) { newVisitFixture(test.labels, test.join).requireOutcome(t, test.expected) })
	}
}

func TestJoinedFileIsNotFilledDown(t *testing.T) {
	input := newVisitFixture("id,visit,sepsis\n1,9,1\n,0,1\n", "key: visit")
	input.mapping = strings.Replace(input.mapping, "{", "{fill_down: id, ", 1)
	_, report := readFormattedRows(t, input)
	require.Equal(t, 1, report.UnattributedRecordCount)
	require.Zero(t, report.Losses.Joins[0].MatchedPatientCount)
}

func TestKeyOfSeveralPatientsSuppliesNoPatientID(t *testing.T) {
	fixture{
		content:    "visit,heart_rate,crp,sex,sepsis\n0,60,1,F,0\n0,70,2,M,1\n5,80,3,M,1\n6,90,3,M,1\n",
		otherFiles: map[string]string{"visits.csv": "visit,id\n0,1\n0,2\n0,1\n5,3\n5,03\n"},
		mapping:    "joins: [{file: visits.csv, key: visit}]",
	}.requireOutcome(t, "3 80 3 M 1 | no_patient_id id 3, shared_key visits.csv 1")
}

func TestEqualImagePathsConflictIfTheyNameDifferentFiles(t *testing.T) {
	for path, expected := range map[string]string{"scan.png": "unreadable_image image 1", "../a/scan.png": "1 10 normal"} {
		writeFiles(t, map[string]string{
			"labels.csv":     "id,study,label\n1,s,normal\n",
			"a/manifest.csv": "study,image\ns," + path + "\n", "a/scan.png": encodePNG(t, color.Gray{Y: 10}),
			"b/manifest.csv": "study,image\ns," + path + "\n", "b/scan.png": encodePNG(t, color.Gray{Y: 200}),
		})
		data, report, err := readPatterns(t, scanSchema, "joins: [{file: '*/manifest.csv', key: study}]", "labels.csv")
		requireOutcome(t, expected, data, report, err)
	}
}

// See journal/bugs/input/joined-parts-share-first-notation.md.
func TestLaterValueFieldOfAnotherFileHasItsOwnNotation(t *testing.T) {
	input := newAgeFixture("x", "2000", "id,code,result,y\n1,C,,a\n",
		"{joins: [{file: lab.csv, key: id}], long: {code: code, value: [result, text]}, columns: {x: {codes: [C]}}}")
	input.otherFiles = map[string]string{"lab.csv": "id;text\n1;1.200\n"}
	input.requireOutcome(t, "1 _ a | ambiguous_number x 1")
}

func TestRoundedKeysMatchNothing(t *testing.T) {
	t.Run("float32", func(t *testing.T) { checkRoundedKeys[float32](t, 1<<24) })
	t.Run("float64", func(t *testing.T) { checkRoundedKeys[float64](t, 1<<53) })
}

// checkRoundedKeys takes the limit to which Key rounds limit+1.
func checkRoundedKeys[Key float32 | float64](t *testing.T, limit int64) {
	visits := encodeParquetWith(
		t,
		[]numericVisitRow[Key]{{1, Key(limit - 1), 60}, {2, Key(limit + 1), 70}, {2, Key(limit), 80}},
	)
	labels := encodeParquetWith(t, []numericLabelRow[Key]{{Key(limit - 1), 1}, {Key(limit + 1), 1}})
	textVisits := fmt.Sprintf("id,visit,heart_rate\n1,%d,60\n2,%d,70\n", limit-1, limit)
	input := fixture{
		mapping: "columns: {sex: {absent: true}, crp: {absent: true}, sepsis: {default: 0}}",
		otherFiles: map[string]string{
			"labels.csv": fmt.Sprintf("visit,sepsis\n%d,1\n%d,1\n", limit-1, limit), "labels.parquet": labels,
			"people.csv": "id,sepsis\n1,1\n2,1\n", "visits.csv": textVisits,
		},
	}
	input.runTable(t, map[string]tableCase{
		"records": {visits, "joins: [{file: labels.csv, key: visit}]", "1 60 _ _ 1 | unreadable_key visit 2"},
		"group_by": {
			visits,
			"joins: [{file: people.csv, key: id}]\ngroup_by: visit",
			"1 60 _ _ 1 | unreadable_key visit 2",
		},
		"joined file": {
			textVisits, "joins: [{file: labels.parquet, key: visit}]",
			"1 60 _ _ 1, 2 70 _ _ 0 | unattributed_joined_row labels.parquet 1, unmatched_key labels.parquet 1",
		},
		"source of the ID": {labels, "joins: [{file: visits.csv, key: visit}]", "1 60 _ _ 1 | no_patient_id id 1"},
	})
	input.content, input.mapping = visits, input.mapping+"\njoins: [{file: labels.csv, key: visit}]"
	_, report := readFormattedRows(t, input)
	losses := report.Losses
	require.Equal(
		t,
		[]int{2, 1, 1},
		[]int{losses.PatientCount, losses.UnusablePatientCount, losses.OmittedPatientCount},
	)
}

func TestJoinByACodeIsALookup(t *testing.T) {
	for key, expected := range map[string]string{
		"itemid": "1 5 1, 2 6 1", "condition_concept_id": "1 5 1, 2 6 1", "visit_code": "shared_key names.csv 2",
	} {
		fixture{
			schema:  newValueSchema(""),
			content: "id,crp," + key + "\n1,5,7\n2,6,7\n",
			otherFiles: map[string]string{
				"names.csv": key + ",y\n7,1\n",
			},
			mapping: "joins: [{file: names.csv, key: " + key + "}]",
		}.requireOutcome(t, expected)
	}
}
