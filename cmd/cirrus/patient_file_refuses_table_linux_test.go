package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/patient-file-refuses-table.md.
func TestUnreadableFileThatIsNoPartDoesNotRefuseATable(t *testing.T) {
	for _, test := range []struct {
		partPath, entryPath string
		createEntry         func(string) error
	}{
		{"0.parquet", "images/7.png", createBrokenLink},
		{"0.parquet", "fhir/7.ndjson.gz", createBrokenLink},
		{"0.parquet", "images/IM000007", createUnreadableFile},
		{"000000_0", "images/7.DCM", createUnreadableFile},
	} {
		t.Run(test.entryPath, func(t *testing.T) {
			require.NoError(t, trainWithUnreadableEntry(t, test.partPath, test.entryPath, test.createEntry))
		})
	}
}

func TestUnreadablePathThatMayHoldPartsRefusesATable(t *testing.T) {
	for _, test := range []struct {
		partPath, entryPath string
		createEntry         func(string) error
	}{
		{"2024/0.parquet", "2023", createBrokenLink},
		{"2024/01/0.parquet", "2023/01", createBrokenLink},
		{"2024.Jan/0.parquet", "2024.Feb", createBrokenLink},
		{"0.parquet", "archive/year=2023", createBrokenLink},
		{"0.parquet", "2023/000000_0", createUnreadableFile},
		{"2024/data.parq", "2023/data.parq", createUnreadableFile},
		{"0.parquet", "2023.hl7", func(path string) error { return os.Mkdir(path, 0) }},
	} {
		t.Run(test.entryPath, func(t *testing.T) {
			err := trainWithUnreadableEntry(t, test.partPath, test.entryPath, test.createEntry)
			require.ErrorContains(t, err, "unreadable files")
		})
	}
}

func createBrokenLink(path string) error { return os.Symlink("missing", path) }

func createUnreadableFile(path string) error { return os.WriteFile(path, []byte("content"), 0) }

// trainWithUnreadableEntry requires that site check names entryPath, and returns the error of site train.
func trainWithUnreadableEntry(t *testing.T, partPath, entryPath string, createEntry func(string) error) error {
	type row struct {
		MRN, Age int
		Y        string
	}
	var rows []row
	for index := range 3000 {
		rows = append(rows, row{index, 50, "a"})
	}
	site, flags, command, _ := prepareFit(t, "")
	directory := t.TempDir()
	flags.inputPatterns = []string{directory}
	partPath, entryPath = filepath.Join(directory, partPath), filepath.Join(directory, entryPath)
	require.NoError(t, os.MkdirAll(filepath.Dir(partPath), 0o700))
	require.NoError(t, os.MkdirAll(filepath.Dir(entryPath), 0o700))
	require.NoError(t, parquet.WriteFile(partPath, rows))
	require.NoError(t, createEntry(entryPath))
	enforceFilePermissions(t)
	require.ErrorContains(t, flags.checkInput(command, site, trainingSchema), entryPath)
	return flags.trainSite(command)
}
