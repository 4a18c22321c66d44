package records

import (
	"archive/zip"
	"bytes"
	"fmt"
	"strings"
	"testing"

	"cirrus.example/cirrus/internal/format/schema"
	"github.com/stretchr/testify/require"
)

func encodeArray(dataType, shape, content string) string {
	header := fmt.Sprintf("{'descr': '%s', 'fortran_order': False, 'shape': (%s), }\n", dataType, shape)
	return "\x93NUMPY\x01\x00" + string([]byte{byte(len(header)), 0}) + header + content
}

func newNumPyFixture(t testing.TB, images, labels, ids string) fixture {
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	for name, content := range map[string]string{"images.npy": images, "labels.npy": labels, "id.npy": ids} {
		entry, err := archive.CreateHeader(&zip.FileHeader{Name: name})
		require.NoError(t, err)
		_, err = entry.Write([]byte(content))
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return fixture{schema: scanSchema, name: "input.npz", content: file.String()}
}

var (
	imagesArray = encodeArray("|u1", "3, 28, 28", strings.Repeat("A", 3*784))
	labelsArray = encodeArray(">i2", "3, 1", "\x00\x01\xff\xff\x00\x00")
	idsArray    = encodeArray("<U1", "3,", "a\x00\x00\x00b\x00\x00\x00a\x00\x00\x00")
)

func TestNumPyArrays(t *testing.T) {
	input := newNumPyFixture(t, imagesArray, labelsArray, idsArray)
	input.requireResult(t, []string{"a 65 pneumonia", "a 65 normal"}, "unknown_category label 1", "no_label label 1")
	input.content = strings.Replace(input.content, "AAAAAAAA", "AAAAAAAB", 1)
	for expected, input := range map[string]fixture{
		"checksum error":     input,
		"expected uint8":     newNumPyFixture(t, encodeArray("<f4", "3, 28, 28", ""), labelsArray, idsArray),
		"expected (N,28,28)": newNumPyFixture(t, encodeArray("|u1", "3, 64, 64", ""), labelsArray, idsArray),
		"the limit of":       newNumPyFixture(t, encodeArray("|u1", "999999999999, 784", ""), labelsArray, idsArray),
		"length differs":     newNumPyFixture(t, imagesArray, encodeArray("|u1", "1,", "\x00"), idsArray),
		"astype(str)":        newNumPyFixture(t, imagesArray, labelsArray, encodeArray("|O", "3,", "")),
	} {
		_, _, err := input.readInput(t)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzNumPyArrays(f *testing.F) {
	f.Add(labelsArray, idsArray)
	f.Fuzz(func(t *testing.T, labels, ids string) {
		if data, _, err := newNumPyFixture(t, imagesArray, labels, ids).readInput(t); err != nil {
			require.NotContains(t, err.Error(), "runtime error")
		} else {
			require.LessOrEqual(t, len(formatRows(data)), 3)
		}
	})
}

func TestSourceNamesNumPyArrays(t *testing.T) {
	input := newNumPyFixture(t, imagesArray, labelsArray, idsArray)
	input.content = strings.NewReplacer("images.npy", "x_test.npy", "labels.npy", "y_test.npy").Replace(input.content)
	_, _, err := input.readInput(t)
	require.ErrorContains(t, err, "the mapping's source")
	input.mapping = "columns: {image: {source: x_test}, label: {source: y_test}}"
	input.requireResult(t, []string{"a 65 pneumonia", "a 65 normal"}, "unknown_category label 1", "no_label label 1")
}

// See journal/bugs/input/npz-source-falls-back-to-labels.md.
func TestJoinedFileSuppliesTheLabelOfANumPyFile(t *testing.T) {
	input := fixture{
		schema: scanSchema, mapping: "{joins: [{file: final.csv, key: id}], columns: {label: {source: diagnosis}}}",
		otherFiles: map[string]string{"final.csv": "id,diagnosis\na,pneumonia\nb,normal\n"},
	}
	type row struct{ ID, Image, Labels string }
	pixels := strings.Repeat("A", 784)
	input.content = encodeParquet(t, row{"a", pixels, "0"}, row{"b", pixels, "0"}, row{"a", pixels, "0"})
	expected := []string{"a 65 pneumonia", "b 65 normal", "a 65 pneumonia"}
	input.requireResult(t, expected)

	input.name = "input.npz"
	input.content = newNumPyFixture(t, imagesArray, encodeArray("|u1", "3,", "\x00\x00\x00"), idsArray).content
	input.requireResult(t, expected)
}

func TestStoredLabelsAreIndexesUnlessTheMappingOrAClassContradicts(t *testing.T) {
	const indexes, grades, booleans, refusal = "|u1\x00\x01\x02", "|u1\x01\x02\x04", "|b1\x00\x01\x01", "error: list every stored number"
	const unknown = " | no_label label 1, unknown_category label 1"
	for _, test := range []struct{ classes, array, rule, expected string }{
		{"x, y", indexes, "", "x y" + unknown},
		{"x, y", indexes, "values: {2: y}", "x y y"},
		{"x, y", indexes, "values: {1: x, 2: y}", "x y" + unknown},
		{"x, y", indexes, "values: {0.0: y, 1.0: x, 2.0: x}", "y x x"},
		{"x, y", indexes, "missing: 0, values: {2: x}", "y x | no_label label 1"},
		{"x, y", indexes, "values: {x: y, y: x}", "y x" + unknown},
		{"x, y", indexes, `values: {"TRUE": x, "01": x}`, "x y" + unknown},
		{"x, y", indexes, "default: x", "x y" + unknown},
		{"x, y", "|S1011", "values: {0: y, 1: x}", "y x x"},
		{"x, y", booleans, "", "x y y"},
		{"x, y", booleans, "values: {False: y, True: x}", "y x x"},
		{"x, y", booleans, "values: {0: y, 1: x}", "y x x"},
		{"x, y", booleans, "values: {TRUE: x}", "x x" + unknown},
		{"no, yes", booleans, "", "no yes yes"},
		{"yes, no", booleans, "", refusal},
		{"yes, no", booleans, "values: {FALSE: no, TRUE: yes}", "no yes yes"},
		{"yes, no", booleans, "values: {0.0: yes, 1.0: no}", "yes no no"},
		{"'0', '1'", indexes, "values: {0: 1, 1: 0}", "1 0" + unknown},
		{"'1', '0'", indexes, "", refusal},
		{"'1', '0'", indexes, "values: {0: 0, 1: 1}", "0 1" + unknown},
		{"'10', '20', '30'", indexes, "", "10 20 30"},
		{"'1', '2', '3'", indexes, "", refusal},
		{"'1', '2', '3'", indexes, "missing: [0]", refusal},
		{"'1', '2', '3'", indexes, "values: {0: 1, 1: 2, 2: 3}", "1 2 3"},
		{"'1', '2', '3'", indexes, "values: {1: 1, 2: 2, 3: 3}", "1 2" + unknown},
		{"'1', '2', '3'", grades, "values: {1: 1, 2: 2, 3: 3, 4: 3}", "1 2 3"},
		{"'1', '2', '3'", grades, "values: {4: 3}", "3 | no_label label 2, unknown_category label 2"},
		{"'1', '2', '3'", "|S1124", "values: {4: 3}", "1 2 3"},
	} {
		t.Run(test.classes+" "+test.rule, func(t *testing.T) {
			input := newNumPyFixture(t, imagesArray, encodeArray(test.array[:3], "3,", test.array[3:]), idsArray)
			input.mapping = "{missing: [-1, 0], columns: {label: {" + test.rule + "}}}"
			input.schema = schema.MustParse(`{name: scans, kind: scan, one_row_per_patient: true, label: label,
columns: [{name: image, type: image, height: 28, width: 28}, {name: label, type: category, values: [` + test.classes + `]}]}`)
			if labels, issues, _ := strings.Cut(test.expected, " | "); test.expected != refusal {
				test.expected = strings.Trim("65 "+strings.ReplaceAll(labels, " ", ", 65 ")+" | "+issues, " |")
			}
			input.requireOutcome(t, test.expected)
		})
	}
}

func TestSourceOfANumPyFileMustExist(t *testing.T) {
	const join, arrayRows = "joins: [{file: other.csv, key: id}]\n", "a 65 normal, b 65 normal, a 65 normal"
	input := newNumPyFixture(t, imagesArray, encodeArray("|u1", "3,", "\x00\x00\x00"), idsArray)
	input.otherFiles = map[string]string{"other.csv": "id,label,finding\na,pneumonia,normal\nb,normal,normal\n"}
	input.runTable(t, map[string]tableCase{
		"default arrays": {"", join, arrayRows + " | unused_join other.csv 1"},
		"named arrays":   {"", "columns: {image: {source: images}, label: {source: Labels}}", arrayRows},
		"joined label": {
			"",
			join + "columns: {label: {source: label}}",
			"a 65 pneumonia, b 65 normal, a 65 pneumonia",
		},
		"misspelled label": {"", join + "columns: {label: {source: findings}}", `error: ["findings"] are missing`},
		"misspelled image": {"", "columns: {image: {source: path}}", "error: has other arrays"},
	})
}
