package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/patient-file-refuses-table.md.
func TestUnreadablePatientDirectoryDoesNotRefuseATable(t *testing.T) {
	err := trainWithUnreadableEntry(t, "0.parquet", "notes/7", func(path string) error { return os.Mkdir(path, 0) })
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
