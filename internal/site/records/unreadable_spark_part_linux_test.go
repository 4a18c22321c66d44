package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/unreadable-spark-part-omitted.md.
func TestUnreadablePartOfSparkOrImpalaIsReported(t *testing.T) {
	for _, names := range [][2]string{
		{"t/part-00000-3f2a-c000", "t/part-00001-3f2a-c000"}, {"t/8e4c_1_data.0.parq", "t/8e4c_2_data.0.parq"},
	} {
		t.Run(names[1], func(t *testing.T) {
			content := encodeParquet(t, typedRows...)
			writeFiles(t, map[string]string{names[0]: content, names[1]: content})
			enforceFilePermissions(t)
			require.Len(t, ExpandPatterns([]string{"t"}), 2)

			require.NoError(t, os.Chmod(names[1], 0))
			requireUnreadablePath(t, "t", names[1])
		})
	}
}
