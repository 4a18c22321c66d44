package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/recovery/unreadable-backup-fails-check.md.
func TestUnreadableBackupIsIgnored(t *testing.T) {
	content := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/0.parquet": content, "t/0.parquet.bak": content})
	enforceFilePermissions(t)
	var report Report
	report.AddUnreadFiles([]string{"t"}, nil)
	require.Empty(t, report.Issues)

	require.NoError(t, os.Chmod("t/0.parquet.bak", 0))
	report.AddUnreadFiles([]string{"t"}, nil)
	require.Empty(t, report.Issues)
}
