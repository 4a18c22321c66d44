package records

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/black-image-refuses-table.md.
func TestIntactFileWithLeadingZerosIsNoZeroedPart(t *testing.T) {
	for path, content := range map[string]string{
		"t/masks/7.raw": string(make([]byte, 25600)) + "\x01" + string(make([]byte, 39935)),
		"t/masks/7":     string(make([]byte, 25600)) + "\x01",
		"t/discs/7.iso": string(make([]byte, 32768)) + "\x01CD001\x01",
	} {
		t.Run(path, func(t *testing.T) {
			writeFiles(t, map[string]string{"t/000000_0": encodeParquet(t, typedRows...), path: content})
			var report Report
			report.AddUnreadFiles([]string{"t"}, nil)
			require.Empty(t, report.Issues)
		})
	}
}
