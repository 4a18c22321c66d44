package coordinator_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

func TestOvertakenExportReportsNoRestore(t *testing.T) {
	e := startExchange(t, 1, 7)
	directory := t.TempDir()
	earlier, err := audit.OpenTrail(t.Context(), e.auditor)
	require.NoError(t, err)
	e.InviteMember("guest", protocol.RoleReader)
	later, err := audit.OpenTrail(t.Context(), e.auditor)
	require.NoError(t, err)
	_, err = later.WritePart(directory, io.Discard)
	require.NoError(t, err)

	_, err = earlier.WritePart(directory, io.Discard)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		if err != nil {
			require.NotContains(t, err.Error(), "does not continue")
		}
	})
}
