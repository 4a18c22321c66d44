package records

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/part-with-document-extension-omitted.md.
func TestDamagedPartWithTheExtensionOfReadablePartsMayHoldRecords(t *testing.T) {
	content := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/2024.json": content, "t/2023.json": "\x00\x00\x00\x00" + content[4:]})
	require.Contains(t, ExpandPatterns([]string{"t"}), "t/2024.json")
	var report Report
	report.AddUnreadFiles([]string{"t"}, nil)
	require.True(t, report.MayOmitParts)
}
