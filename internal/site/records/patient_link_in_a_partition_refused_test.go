package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/patient-link-in-a-partition-refused.md.
func TestBrokenPatientLinkInAPartitionOfImagesIsNoPart(t *testing.T) {
	writeFiles(t, map[string]string{"t/records/year=2023/0.parquet": encodeParquet(t, typedRows...)})
	require.NoError(t, os.MkdirAll("t/images/year=2023", 0o700))
	require.NoError(t, os.Symlink("deleted", "t/images/year=2023/patient_id=7"))
	paths := ExpandPatterns([]string{"t"})
	require.Equal(t, []string{"t/records/year=2023/0.parquet"}, paths)
}
