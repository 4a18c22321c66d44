package records

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/mask-with-a-part-name-refuses-table.md.
func TestMaskWithTheNumberOfAPartIsNoZeroedPart(t *testing.T) {
	writeFiles(t, map[string]string{
		"t/labs/1":  encodeParquet(t, typedRows...),
		"t/masks/1": string(make([]byte, 25600)) + "\x01",
	})
	var report Report
	report.AddUnreadFiles([]string{"t"}, nil)
	require.Empty(t, report.Issues)
}
