package coordinator_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/protocol"
)

func TestOvertakenExportReportsNoRestore(t *testing.T) {
	e := startExchange(t, 1, 7)
	directory := t.TempDir()
	openTrail := func() (audit.Trail, error) { return audit.OpenTrail(t.Context(), e.Auditor) }
	_, err := audit.WritePart(directory, func() (audit.Trail, error) {
		earlier, err := openTrail()
		e.InviteMember("guest", protocol.RoleReader)
		_, laterError := audit.WritePart(directory, openTrail, io.Discard)
		require.ErrorContains(t, laterError, "another export")
		return earlier, err
	}, io.Discard)
	require.NoError(t, err)

	later, err := audit.WritePart(directory, openTrail, io.Discard)
	require.NoError(t, err)
	require.NotEmpty(t, later.Path)
}
