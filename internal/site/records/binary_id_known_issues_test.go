package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/binary-ids-normalized-as-text.md.
func TestBinaryPatientIDsKeepTheirIdentity(t *testing.T) {
	type row struct {
		ID             []byte
		HeartRate, CRP int
		Sex, Sepsis    string
	}
	countPatients := func(firstID, secondID string) int {
		content := encodeParquet(t, row{[]byte(firstID), 80, 1, "F", "0"}, row{[]byte(secondID), 80, 1, "F", "0"})
		_, report := readFormattedRows(t, fixture{content: content})
		return report.PatientCount
	}
	require.Equal(t, 2, countPatients("\x00\x00\x01\xc1", "\x00\x00\x02\xc1"))
	mergedCount := countPatients("\x00\x00\x01\x41", "\x00\x00\x02\x41")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, 2, mergedCount) })

	require.Equal(t, 1, countPatients("abcdefG\xff\xa9jklmnop", "61626364-6566-47ff-a96a-6b6c6d6e6f70"))
	splitCount := countPatients("abcdefG\xc3\xa9jklmnop", "61626364-6566-47c3-a96a-6b6c6d6e6f70")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, 1, splitCount) })
}
