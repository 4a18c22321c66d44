package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/mask-beside-parts.md.
func TestMaskWithoutAnExtensionIsNoZeroedPart(t *testing.T) {
	for maskPath, partPath := range map[string]string{
		"t/masks/p1":               "t/labs/p1",
		"t/mask7":                  "t/labs/000000_0",
		"t/site=B/year=2024/mask7": "t/site=A/year=2023/000000_0",
	} {
		t.Run(maskPath, func(t *testing.T) {
			writeFiles(t, map[string]string{
				partPath: encodeParquet(t, typedRows...), maskPath: string(make([]byte, 1024)) + "\x01",
			})
			var report Report
			report.AddUnreadFiles([]string{"t"}, nil)
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, report.Issues) })
		})
	}
}
