package records

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The read runs in a child process, because println writes to file descriptor 2 and ignores os.Stderr.
func TestPaddedParquetPagesWriteNothingToStderr(t *testing.T) {
	if os.Getenv("CIRRUS_TEST_PADDED_PARQUET") != "" {
		// Written by DataFrame.to_parquet(engine="fastparquet", index=False) with fastparquet 2026.11.0.
		// The sex column holds "F", a null and an empty string, which has the same bytes as padding.
		content, err := os.ReadFile("testdata/fastparquet.parquet")
		require.NoError(t, err)
		fixture{name: "input.parquet", content: string(content)}.
			requireResult(t, []string{"a 60 1 F 0", "b 70 2 _ 1", "c 80 3 _ 0"})
		return
	}
	var stderr strings.Builder
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), "CIRRUS_TEST_PADDED_PARQUET=1")
	child.Stderr = &stderr
	stdout, err := child.Output()
	require.NoError(t, err, "%s%s", stdout, &stderr)
	require.Contains(t, string(stdout), "--- PASS: "+t.Name())
	require.Empty(t, stderr.String())
}
