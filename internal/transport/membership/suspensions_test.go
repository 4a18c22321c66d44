package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestRestoreThatLosesARevocationSuspendsTheMember(t *testing.T) {
	member := protocol.Member{Peer: protocol.Peer{Name: "ada"}}
	restored := &protocol.Directory{RestoreID: 1, Members: []protocol.Member{member}}
	member.KeyDigest[0] = 7
	snapshot := newSnapshot(&protocol.Directory{Members: []protocol.Member{member}}, nil)
	expected := []protocol.LostDecision{{Name: "ada", IsRevocation: true}, {Name: "ada"}}
	require.Equal(t, expected, snapshot.findLostDecisions(restored))
	restored.Members[0] = member
	require.Empty(t, snapshot.findLostDecisions(restored))
}

func TestJoinBeforeResumeKeepsALostRevocation(t *testing.T) {
	member := protocol.Member{Peer: protocol.Peer{Name: "ada"}}
	member.KeyDigest[0] = 7
	revocation := protocol.LostDecision{Name: "ada", IsRevocation: true}
	decisions := []protocol.LostDecision{{Name: "ada", IsJoin: true}, revocation}
	snapshot := newSnapshot(&protocol.Directory{RestoreID: 1, IsRestoring: true}, decisions)
	rejoined := &protocol.Directory{RestoreID: 1, IsRestoring: true, Members: []protocol.Member{member}}
	require.Equal(t, []protocol.LostDecision{revocation}, snapshot.findLostDecisions(rejoined))
}

func TestNodeReportsALostJoinWhoseNameJoinedWithAnotherKey(t *testing.T) {
	member := protocol.Member{Peer: protocol.Peer{Name: "ada"}, JoinedKeyDigests: []digest.Digest{{7}}}
	expected := []protocol.LostDecision{{Name: "ada", IsJoin: true, JoinedKeyDigests: member.JoinedKeyDigests}}
	beforeRestore := newSnapshot(&protocol.Directory{Members: []protocol.Member{member}}, nil)
	restored := &protocol.Directory{RestoreID: 1, IsRestoring: true}
	afterRestore := newSnapshot(restored, beforeRestore.findLostDecisions(restored))
	for _, snapshot := range []*Snapshot{beforeRestore, afterRestore} {
		rejoined := &protocol.Directory{RestoreID: 1, IsRestoring: true, Members: []protocol.Member{member}}
		require.Empty(t, snapshot.findLostDecisions(rejoined))
		rejoined.Members[0].JoinedKeyDigests = []digest.Digest{{9}}
		require.Equal(t, expected, snapshot.findLostDecisions(rejoined))
		require.Empty(t, newSnapshot(rejoined, expected).listSuspendedNames(expected))
	}
}
