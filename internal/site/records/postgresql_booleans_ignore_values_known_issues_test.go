package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/postgresql-booleans-ignore-values.md.
func TestPostgreSQLBooleansFollowTheMappedValues(t *testing.T) {
	const definition, mapping = `type: category, values: ["0", "1"]`, `columns: {x: {values: {TRUE: 0, FALSE: 1}}}`
	newColumnFixture(definition, mapping, "true", "false").requireResult(t, listRows("0 1"))

	rows, _ := readFormattedRows(t, newColumnFixture(definition, mapping, "t", "f"))
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, listRows("0 1"), rows) })
}
