package batch

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

var testSchema = schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: y,
  columns: [{name: x, type: integer, min: 0, max: 9}, {name: y, type: category, values: [a, b]}]}`)

func TestParseRefusesMalformedBatches(t *testing.T) {
	valid := New(testSchema, 3)
	valid.Columns[0][2] = testSchema.Columns[0].MissingCode()
	parsed, err := Parse(testSchema, valid.Bytes())
	require.NoError(t, err)
	require.Equal(t, valid.Columns, parsed.Columns)

	for _, test := range []struct {
		offset          int
		value           byte
		expectedMessage string
	}{
		{3, 2, "version 1 header"},
		{4, 0, "has 0 rows"},
		{4, 4, "for 4 rows"},
		{7, 1, "expected 1 to 100000"},
		{digestOffset, ^valid.Bytes()[digestOffset], "schema other than"},
		{headerSize, 11, `column "x" has unknown code 11`},
		{headerSize + 3, 2, `column "y" has unknown code 2`},
	} {
		encoded := slices.Clone(valid.Bytes())
		encoded[test.offset] = test.value
		_, err := Parse(testSchema, encoded)
		require.ErrorContains(t, err, test.expectedMessage)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(New(testSchema, 3).Bytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if parsed, err := Parse(testSchema, encoded); err == nil {
			require.Len(t, encoded, ComputeSize(testSchema, parsed.RowCount))
			require.Less(t, int(slices.Max(parsed.Labels())), testSchema.ClassCount())
		}
	})
}
