package schema

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadRefusesAnUnusableConstraint(t *testing.T) {
	loadSchema := func(column, constraints string) (*Schema, error) {
		path := filepath.Join(t.TempDir(), "schema.yaml")
		require.NoError(t, os.WriteFile(path, []byte(`{name: t, kind: table, one_row_per_patient: true, label: label,
			columns: [`+column+`, {name: label, type: category, values: [a, b]}], constraints: [`+constraints+`]}`), 0o600))
		return Load(path)
	}
	const age = "{name: age, type: integer, min: 0, max: 110}"
	loaded, err := loadSchema(age, `"age < 100 OR label <> 'a'"`)
	require.NoError(t, err)
	require.Equal(t, loaded.Digest(), MustParse(loaded.Document()).Digest())
	for constraints, expected := range map[string]string{
		`"weight > 0"`: `constraint "weight > 0": "weight" is not one of the columns`,
		`"age > 200"`:  "true for no value",
		`""`:           "is empty",
		strings.Repeat(`"age > 1",`, MaxConstraintCount+1):           "the limits are 64 and 16384",
		strings.Repeat(`"age > 1`+strings.Repeat(" ", 4000)+`",`, 5): "the limits are 64 and 16384",
	} {
		_, err := loadSchema(age, constraints)
		require.ErrorContains(t, err, expected)
	}
	_, err = loadSchema("{name: image, type: image, height: 28, width: 28}", `"label = 'a'"`)
	require.ErrorContains(t, err, "a table with images takes none")
}
