package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
)

func TestUnsealedTrailConflictsOnlyWithAnOlderSealedTrail(t *testing.T) {
	sealed := archiveOrigin{ledger.TrailOrigin{IsSealed: true}, protocol.ArchivePosition{Epoch: 1, Index: 9000}}
	older := archiveOrigin{ledger.TrailOrigin{TimeMs: 1}, protocol.ArchivePosition{Epoch: 1, Index: 9}}
	newer := archiveOrigin{ledger.TrailOrigin{TimeMs: 2}, protocol.ArchivePosition{Epoch: 2, Index: 9}}
	require.False(t, older.isOutvoted([]archiveOrigin{sealed, sealed, older}))
	require.False(t, sealed.isOutvoted([]archiveOrigin{sealed, older, older}))
	require.False(t, sealed.isOutvoted([]archiveOrigin{sealed, sealed, newer}))
	require.True(t, newer.isOutvoted([]archiveOrigin{sealed, sealed, newer}))
	require.True(t, newer.isOutvoted([]archiveOrigin{{}, sealed, newer}))
	require.False(t, newer.isOutvoted([]archiveOrigin{{}, {}, newer}))
}

func TestMajorityDecidesIfASealedTrailStartsEarlier(t *testing.T) {
	sealed := archiveOrigin{ledger.TrailOrigin{IsSealed: true, RetainedTimeMs: 1}, protocol.ArchivePosition{Index: 90}}
	unsealed := archiveOrigin{ledger.TrailOrigin{TimeMs: 2}, protocol.ArchivePosition{Index: 9}}
	require.True(t, sealed.isOutvoted([]archiveOrigin{sealed, unsealed, unsealed}))
	require.False(t, unsealed.isOutvoted([]archiveOrigin{sealed, unsealed, unsealed}))
	require.False(t, sealed.isOutvoted([]archiveOrigin{sealed, sealed, unsealed}))
}
