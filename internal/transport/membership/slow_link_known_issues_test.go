package membership

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/large-directory-over-a-slow-link.md.
func TestTrackerFollowsTheDirectoryOverASlowLink(t *testing.T) {
	t.Parallel()
	alliance := rpctest.StartAlliance(t, 1)
	alliance.Coordinators[0].Router.HandleFunc(protocol.GetDirectory.Path,
		func(writer http.ResponseWriter, request *http.Request) {
			rpctest.WriteSlowResponse(writer, request, newDirectory(1, true), 3*(protocol.PollTimeout+refreshTimeout))
		})
	tracker := NewTracker(alliance.Operator, filepath.Join(t.TempDir(), "directory"))
	_, err := tracker.pollLeader(t.Context(), 0)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
