package batch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidateCodesFindsEveryInvalidCodeInEveryRow(t *testing.T) {
	b := New(testSchema, 150)
	for row := range b.RowCount {
		for code := range 256 {
			b.Columns[0][row] = byte(code)
			if err := b.ValidateCodes(); code > int(testSchema.Columns[0].MissingCode()) {
				require.ErrorContains(t, err, fmt.Sprintf("code %d in row %d;", code, row))
			} else {
				require.NoError(t, err)
			}
		}
		b.Columns[0][row] = 0
	}
}
