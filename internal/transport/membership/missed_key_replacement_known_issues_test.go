package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/resume-revokes-a-replaced-key-again.md.
func TestNodeThatMissedAKeyReplacementDropsTheLostRevocation(t *testing.T) {
	member := protocol.Member{Peer: protocol.Peer{Name: "deputy", Role: protocol.RoleOperator}}
	member.KeyDigest[0] = 7
	snapshot := newSnapshot(&protocol.Directory{Members: []protocol.Member{member}}, nil)
	restored := &protocol.Directory{RestoreID: 1, IsRestoring: true}
	snapshot = newSnapshot(restored, snapshot.findLostDecisions(restored))

	// The node is down while the member joins again, gets invite --new-key, and redeems it.
	member.KeyDigest[0] = 9
	replaced := &protocol.Directory{RestoreID: 1, IsRestoring: true, Members: []protocol.Member{member}}
	decisions := snapshot.findLostDecisions(replaced)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, decisions) })
}
