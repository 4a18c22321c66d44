package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/recovery/restore-on-another-host-lowers-directory-revision.md.
func TestReaderReplacesALostDirectoryWithoutARestoreID(t *testing.T) {
	alliance, lost, resumed := startRestoredAlliance(t)
	lost.RestoreID, lost.IsRestoring = 0, false // A node of release 0.5.0 omits both.
	client := newClient(alliance.Operator)
	client.installDirectory(lost)

	_, err := client.ListTables(t.Context())
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Equal(t, resumed.StorageNodes, client.getDirectory().StorageNodes)
	})
}
