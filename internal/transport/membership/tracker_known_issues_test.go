package membership

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/recovery/repeated-restore-accepts-an-unauthorized-certificate.md.
func TestNodeReportsARefusedKeyThatARestoreLost(t *testing.T) {
	listLostDecisions := func(member protocol.Member) []protocol.LostDecision {
		require.Error(t, member.CheckKey(digest.Digest{1}))
		restored := &protocol.Directory{RestoreID: 1, IsRestoring: true, Members: []protocol.Member{{Peer: reader}}}
		return newSnapshot(&protocol.Directory{Members: []protocol.Member{member}}, nil).findLostDecisions(restored)
	}
	require.NotEmpty(t, listLostDecisions(protocol.Member{Peer: reader, KeyDigest: digest.Digest{2}}))
	decisions := listLostDecisions(protocol.Member{Peer: reader, RefusedKeyDigests: []digest.Digest{{1}}})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, decisions) })
}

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
