package records

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

func listLevelValues(data *dataset.Dataset, column int) (values []float64) {
	for _, code := range data.Columns[column] {
		values = append(values, data.Schema.Columns[column].Levels()[code])
	}
	return values
}

// The tolerance is 7 standard errors, and a seventh of the bias of rounding up.
const tiedPatientCount, tieTolerance = 2500, 0.14

func TestValueBetweenTwoLevelsKeepsItsMeanWithoutPatientIDs(t *testing.T) {
	for definition, value := range map[string]float64{
		"type: integer, min: 0, max: 365": 2, "type: integer, min: 0, max: 508": 1, "type: float, min: 0, max: 508": 301,
	} {
		cells := strings.Fields(strings.Repeat(fmt.Sprint(value, " "), tiedPatientCount))
		data, _, err := newColumnFixture(definition, "", cells...).readInput(t)
		require.NoError(t, err)
		require.InDelta(t, value, stat.Mean(listLevelValues(data, 0), nil), tieTolerance, definition)
	}
}

func TestRepeatedFileWithTiesCountsOnce(t *testing.T) {
	input := newColumnFixture("type: integer, min: 0, max: 365", "", strings.Fields(strings.Repeat("2 5 ", 50))...)
	paths := []string{filepath.Join(t.TempDir(), "first.csv"), filepath.Join(t.TempDir(), "second.csv")}
	for _, path := range paths {
		require.NoError(t, os.WriteFile(path, []byte(input.content), 0o600))
	}
	data, _, err := ReadFiles(input.schema, paths, Options{})
	require.NoError(t, err)
	require.Equal(t, 100, data.RowCount())
}

func TestAllTiesOfAPatientRoundAlikeAndKeepTheirMean(t *testing.T) {
	input := fixture{
		schema: schema.MustParse(
			`{name: t, kind: table, patient_id: id, max_rows_per_patient: 2, time: {name: hour}, columns: [
			{name: stay, type: integer, min: 0, max: 365}, {name: count, type: integer, min: 0, max: 100},
			{name: last_count, type: integer, min: 0, max: 365, derive: {from: count, aggregate: last}}]}`,
		),
		content: "id,hour,stay,count\n",
	}
	for row := range 2 * tiedPatientCount {
		input.content += fmt.Sprintf("%d,%d,2,2\n", row/2, row%2)
	}
	data, _, err := input.readInput(t)
	require.NoError(t, err)
	stays := listLevelValues(data, 0)
	require.InDelta(t, 2, stat.Mean(stays, nil), tieTolerance)
	require.Equal(t, stays, listLevelValues(data, 2))
	for row := 0; row < len(stays); row += 2 {
		require.Equal(t, stays[row], stays[row+1])
	}
}
