package training

import (
	"archive/zip"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/test/knownissue"
)

const exportPatientCount = 5000

// trainingExport is a main file, a mapping and an optional joined.csv.
type trainingExport struct {
	schema                                *schema.Schema
	path, content, mapping, joinedContent string
}

// trainingOutcome holds the result of the checks that precede a fit, and the row count of each code of one column.
type trainingOutcome struct {
	isRefused       bool
	rowCountsByCode map[byte]int
}

// checkTraining runs the input checks of site train at epsilon 1.
func (e trainingExport) checkTraining(t *testing.T, columnIndex int) trainingOutcome {
	t.Chdir(t.TempDir())
	cryptotest.SetGlobalRandom(t, 1)
	files := map[string]string{e.path: e.content, "mapping.yaml": e.mapping, "joined.csv": e.joinedContent}
	for path, content := range files {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	mapping, err := records.LoadMapping("mapping.yaml")
	require.NoError(t, err)
	data, report, err := records.ReadUsableFiles(e.schema, []string{e.path}, records.Options{Mapping: mapping})
	require.NoError(t, err)
	options := Options{GeneratorCost: budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000}}
	outcome := trainingOutcome{
		isRefused:       CheckUnreadFiles(report, e.schema) != nil || CheckInput(report, options, false) != nil,
		rowCountsByCode: map[byte]int{},
	}
	for _, code := range data.Columns[columnIndex] {
		outcome.rowCountsByCode[code]++
	}
	return outcome
}

func (o trainingOutcome) requireRefusedOrCorrect(t require.TestingT, expected map[byte]int) {
	if !o.isRefused {
		require.Equal(t, expected, o.rowCountsByCode)
	}
}

func (o trainingOutcome) requireAccepted(t *testing.T, expected map[byte]int) {
	t.Helper()
	require.Equal(t, trainingOutcome{rowCountsByCode: expected}, o)
}

// formatExport returns a CSV file in which the first firstCount patients have firstCells, and the others otherCells.
func formatExport(header string, firstCount int, firstCells, otherCells string) string {
	content := []byte("patient," + header + "\n")
	for patient := range exportPatientCount {
		cells := otherCells
		if patient < firstCount {
			cells = firstCells
		}
		content = fmt.Appendf(content, "p%04d,%s\n", patient, cells)
	}
	return string(content)
}

// newScanExport returns an .npz export in which each half of the patients has one of the two bytes of labels.
func newScanExport(t *testing.T, classNames, labels, mapping string) trainingExport {
	var patientIDs []byte
	for patient := range exportPatientCount {
		patientIDs = fmt.Appendf(patientIDs, "p%04d", patient)
	}
	var content strings.Builder
	archive := zip.NewWriter(&content)
	for _, array := range []struct{ name, dataType, itemShape, items string }{
		{"patient", "|S5", "", string(patientIDs)},
		{"labels", "|u1", "", strings.Repeat(labels, exportPatientCount/2)},
		{"images", "|u1", "28,28", strings.Repeat("A", exportPatientCount*schema.ImageSize)},
	} {
		header := fmt.Sprintf("{'descr': '%s', 'fortran_order': False, 'shape': (%d,%s), }\n",
			array.dataType, exportPatientCount, array.itemShape)
		entry, err := archive.Create(array.name + ".npy")
		require.NoError(t, err)
		_, err = fmt.Fprintf(entry, "\x93NUMPY\x01\x00%c\x00%s%s", len(header), header, array.items)
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return trainingExport{
		schema: schema.MustParse(`{name: t, kind: scan, patient_id: patient, max_rows_per_patient: 1, label: label,
			columns: [{name: image, type: image, height: 28, width: 28},
			{name: label, type: category, values: [` + classNames + `]}]}`),
		path: "input.npz", content: content.String(), mapping: mapping,
	}
}

func newBooleanExport(mapping string, firstCount int, firstCells, otherCells string) trainingExport {
	return trainingExport{
		schema: schema.MustParse(`{name: t, kind: table, patient_id: patient, max_rows_per_patient: 1, label: label,
			columns: [{name: x, type: category, values: ["0", "1"]}, {name: label, type: category, values: ["0", "1"]},
			{name: ward, type: category, values: [a, b]}]}`),
		path: "input.csv", mapping: mapping,
		content: formatExport("x,label,ward", firstCount, firstCells+",a", otherCells+",b"),
	}
}

// See journal/bugs/input/missing-letter-hides-booleans.md.
func TestBooleansHiddenByAMissingLetterAreNotTrainedOn(t *testing.T) {
	for mapping, columnIndex := range map[string]int{
		`{missing: [T], columns: {x: {values: {t: 1}}, label: {default: 0}}}`: 1,
		`{missing: [T], columns: {x: {values: {t: 1}}}}`:                      1,
		`{missing: [T], columns: {label: {values: {t: 1}}}}`:                  0,
	} {
		t.Run(mapping, func(t *testing.T) {
			newBooleanExport(mapping, 250, "t,t", "f,f").checkTraining(t, columnIndex).
				requireRefusedOrCorrect(t, map[byte]int{0: 4750, 1: 250})
		})
	}
	newBooleanExport("missing: [F]", 250, "f,0", "t,1").checkTraining(t, 0).
		requireRefusedOrCorrect(t, map[byte]int{0: 250, 1: 4750})
}

func TestCorrectExportWithAMissingLetterIsAccepted(t *testing.T) {
	newBooleanExport("missing: [T]", 250, "t,1", "0,0").checkTraining(t, 0).
		requireAccepted(t, map[byte]int{0: 4750, 2: 250})
	newBooleanExport("{missing: [T], columns: {x: {values: {t: 1}}}}", 250, "t,1", "f,0").checkTraining(t, 0).
		requireAccepted(t, map[byte]int{0: 4750, 1: 250})
}

// Each of the following tests starts with a correct export that 0.5.0 trained on, and that a refusal would also reject.

// See journal/bugs/input/missing-letter-hides-booleans.md.
func TestRareBooleanReplacedByADefaultIsNotTrainedOn(t *testing.T) {
	const mapping = "{missing: [T], columns: {x: {default: 0}}}"
	newBooleanExport(mapping, 250, "f,1", "f,0").checkTraining(t, 0).requireAccepted(t, map[byte]int{0: 5000})

	outcome := newBooleanExport(mapping, 250, "t,1", "f,0").checkTraining(t, 0)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		outcome.requireRefusedOrCorrect(t, map[byte]int{0: 4750, 1: 250})
	})
}

// See journal/bugs/input/mixed-units-in-one-column.md.
func TestMixedUnitsAreNotTrainedOn(t *testing.T) {
	export := trainingExport{
		schema: schema.MustParse(`{name: t, kind: table, patient_id: patient, max_rows_per_patient: 1, label: label,
			columns: [{name: dose, type: integer, min: 0, max: 200}, {name: drug, type: category, values: [a, b]},
			{name: label, type: category, values: [a, b]}]}`),
		path: "input.csv", mapping: "{}",
	}
	// Each drug has its customary unit.
	export.content = formatExport("label,drug,dose,dose_unit", 2500, "a,a,100,ug", "b,b,10,mg")
	export.checkTraining(t, 0).requireAccepted(t, map[byte]int{10: 2500, 100: 2500})

	// All patients have the same dose of one drug.
	export.content = formatExport("label,drug,dose,dose_unit", 2500, "a,a,100,mL", "b,a,1,dL")
	outcome := export.checkTraining(t, 0)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, outcome.isRefused || len(outcome.rowCountsByCode) == 1, "%+v", outcome)
	})
}

// See journal/bugs/keys/npz-misspelled-source-beside-id-join.md.
func TestMisspelledSourceIsNotTrainedOn(t *testing.T) {
	checkSource := func(sourceName string) trainingOutcome {
		export := newScanExport(t, "a, b", "\x00\x01",
			"{patient_id: mrn, joins: [{file: joined.csv, key: patient}], columns: {label: {source: "+sourceName+"}}}")
		export.joinedContent = strings.ReplaceAll(formatExport("diagnosis", 500, "b", "a"), "patient,", "patient,mrn,")
		export.joinedContent = regexp.MustCompile(`p\d+,`).ReplaceAllString(export.joinedContent, "${0}m${0}")
		return export.checkTraining(t, 1)
	}
	// The mapping also serves a manifest, whose field finding corresponds to the array labels.
	checkSource("finding").requireAccepted(t, map[byte]int{0: 2500, 1: 2500})
	expected := map[byte]int{0: 4500, 1: 500}
	checkSource("diagnosis").requireAccepted(t, expected)

	outcome := checkSource("diagnoses")
	knownissue.ExpectFailure(t, func(t require.TestingT) { outcome.requireRefusedOrCorrect(t, expected) })
}

// The correct export, of indexes, and the misread one, of class names, have the same bytes.
// See journal/bugs/input/npz-stored-grades-shift.md.
func TestAmbiguousClassIndexesAreNotTrainedOn(t *testing.T) {
	for _, rule := range []string{"values: {1: 1, 2: 2, 3: 3}", "values: {4: 3}", "missing: [0]"} {
		t.Run(rule, func(t *testing.T) {
			outcome := newScanExport(t, "'1', '2', '3'", "\x01\x02", "columns: {label: {"+rule+"}}").
				checkTraining(t, 1)
			outcome.requireAccepted(t, map[byte]int{1: 2500, 2: 2500})
			knownissue.ExpectFailure(t, func(t require.TestingT) {
				outcome.requireRefusedOrCorrect(t, map[byte]int{0: 2500, 1: 2500})
			})
		})
	}
}
