package membership

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// See journal/bugs/recovery/large-directory-over-a-slow-link.md.
func TestTrackerRefreshesTheDirectoryOverASlowLink(t *testing.T) {
	t.Parallel()
	alliance := rpctest.StartAlliance(t, 1)
	alliance.Coordinators[0].Router.HandleFunc(protocol.GetDirectory.Path,
		func(writer http.ResponseWriter, request *http.Request) {
			rpctest.WriteSlowResponse(writer, request, newDirectory(1, false), 2*refreshTimeout)
		})
	err := NewTracker(alliance.Operator, filepath.Join(t.TempDir(), "directory")).Refresh(t.Context())
	require.NoError(t, err)
}
