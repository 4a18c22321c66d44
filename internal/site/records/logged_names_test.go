package records

import (
	"archive/zip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"
)

// See journal/bugs/input/train-logs-array-and-sheet-names.md.
func TestErrorsQuoteNoArrayOrSheetName(t *testing.T) {
	const patientID = "MRN-7711000"
	var arrays strings.Builder
	archive := zip.NewWriter(&arrays)
	_, err := archive.Create(patientID + ".npy")
	require.NoError(t, err)
	require.NoError(t, archive.Close())
	header := []any{"id", "heart_rate", "crp", "sex", "sepsis"}
	workbook := encodeEditedWorkbook(t, func(file *excelize.File) {
		_, err := file.NewSheet(patientID)
		require.NoError(t, err)
		require.NoError(t, file.SetSheetRow(patientID, "A1", &header))
	}, header)
	for name, input := range map[string]fixture{
		"arrays":        {schema: scanSchema, name: "input.npz", content: arrays.String()},
		"two sheets":    {name: "input.xlsx", content: workbook},
		"unknown sheet": {name: "input.xlsx", content: workbook, mapping: "sheet: Labs"},
	} {
		t.Run(name, func(t *testing.T) {
			_, _, err := input.readInput(t)
			require.Error(t, err)
			require.NotContains(t, err.Error(), patientID)
		})
	}
}
