package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/missing-letter-hides-booleans.md.
func TestGlobalMissingLetterKeepsPostgreSQLBooleans(t *testing.T) {
	const definition, mapping = `type: category, values: ["0", "1"]`, `missing: [T]`
	newColumnFixture(definition, mapping, "true", "false").requireResult(t, listRows("1 0"))

	rows, _ := readFormattedRows(t, newColumnFixture(definition, mapping, "t", "f"))
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, listRows("1 0"), rows) })
}
