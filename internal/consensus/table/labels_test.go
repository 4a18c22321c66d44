package table

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/schema"
)

func TestLargeFitsKeepTheMostPrevalentClasses(t *testing.T) {
	p, values := &pool{columns: make([]binnedColumn, 2)}, make([]string, 100)
	for class := range values {
		values[class], p.columns[0].shares[class] = fmt.Sprint("code", class), float64(class+1)/5050
	}
	p.schema = schema.MustParse(`{name: codes, kind: table, one_row_per_patient: true, label: code, columns: [
	  {name: code, type: category, values: [` + strings.Join(values, ", ") + `]}, {name: age, type: integer, min: 0, max: 99}]}`)
	p.samples = make([]*batch.Batch, 60)
	allClasses := p.chooseClasses()
	require.Len(t, allClasses, 100)
	p.samples = make([]*batch.Batch, 600)
	require.Equal(t, allClasses[55:], p.chooseClasses())
}
