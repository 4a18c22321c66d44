package coordinator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/keys/idle-profile-of-release-5-finds-no-coordinator.md.
func TestIdleProfileOfRelease5FindsReplacedCoordinators(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	e.JoinMember("current", protocol.RoleAuditor).Close()
	e.JoinMember("legacy", protocol.RoleAuditor).Close()
	// Release 0.5.0 does not write this file.
	require.NoError(t, os.Remove(filepath.Join(e.GetProfileDirectory("legacy"), "storage-nodes.json")))
	e.replaceFounder("replacement")
	expected := e.OperatorClient.GetCoordinators()
	require.Subset(t, e.OpenClient("current").FindCoordinators(t.Context()), expected)

	actual := e.OpenClient("legacy").FindCoordinators(t.Context())
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Subset(t, actual, expected) })
}
