package membership

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

func newRestoredDirectory(restoreID int64, keyDigest digest.Digest, isSuspended bool) *protocol.Directory {
	member := protocol.Member{Peer: protocol.Peer{Name: "ada"}, IsSuspended: isSuspended}
	member.KeyDigest = keyDigest
	return &protocol.Directory{
		Revision: uint64(restoreID) + 5, RestoreID: restoreID, IsRestoring: true, Members: []protocol.Member{member},
	}
}

func TestLostDecisionNamesOnlyAnUnresumedRestore(t *testing.T) {
	first, second := newRestoredDirectory(
		100,
		digest.Digest{1},
		true,
	), newRestoredDirectory(
		200,
		digest.Digest{2},
		false,
	)
	for isRestoring, restoreID := range map[bool]int64{true: 100, false: 0} {
		first.IsRestoring = isRestoring
		require.Equal(t, []protocol.LostDecision{
			{Name: "ada", IsRevocation: true, Revision: 105, RestoreID: restoreID},
			{Name: "ada", Revision: 105, RestoreID: restoreID},
		}, newSnapshot(first, nil).findLostDecisions(second))
	}
}

// The ledger would ignore a decision that names the first restore, although that restore has not recovered it.
func TestDecisionLostBeforeTheFirstRestoreNamesNoRestore(t *testing.T) {
	original := newRestoredDirectory(0, digest.Digest{9}, true)
	original.IsRestoring = false
	first, second := newRestoredDirectory(
		100,
		digest.Digest{1},
		false,
	), newRestoredDirectory(
		200,
		digest.Digest{2},
		false,
	)
	snapshot := newSnapshot(first, newSnapshot(original, nil).findLostDecisions(first))
	require.Equal(t, []protocol.LostDecision{
		{Name: "ada", IsRevocation: true, Revision: 105}, {Name: "ada", Revision: 105},
	}, snapshot.findLostDecisions(second))
}

// Release 0.5.0 saved no revision, so the suspension gets that of the saved, restored directory.
func TestLostSuspensionOfRelease5NamesNoRestore(t *testing.T) {
	first := newRestoredDirectory(100, digest.Digest{1}, false)
	saved := savedDirectory{
		Directory:       first,
		Digest:          digest.Sum(codec.Marshal(first)),
		LostSuspensions: []string{"ada"},
	}
	path := filepath.Join(t.TempDir(), "directory")
	require.NoError(t, durable.WriteFile(path, savedFormat.Marshal(saved)))
	for _, keyDigest := range []digest.Digest{{1}, {2}} {
		decisions := NewTracker(nil, path).GetSnapshot().findLostDecisions(newRestoredDirectory(200, keyDigest, false))
		suspensions := slices.DeleteFunc(
			decisions,
			func(decision protocol.LostDecision) bool { return decision.IsRevocation },
		)
		require.Equal(t, []protocol.LostDecision{{Name: "ada", Revision: 105}}, suspensions)
	}
}
