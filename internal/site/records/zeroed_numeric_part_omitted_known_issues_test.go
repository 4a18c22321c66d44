package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/zeroed-numeric-part-omitted.md.
func TestZeroedPartWithANumericNameIsReported(t *testing.T) {
	writeFiles(t, map[string]string{
		"t/2024/0": encodeParquet(t, typedRows...),
		"t/2023/0": string(make([]byte, 1024)),
	})
	var report Report
	report.AddUnreadFiles([]string{"t"}, nil)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, report.Issues) })
}
