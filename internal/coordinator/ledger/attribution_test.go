package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestCoordinatorChangeIsAttributedFromClusterVersion4(t *testing.T) {
	recordChange := func(version protocol.ClusterVersion, attribution protocol.Attribution) protocol.Attribution {
		l := ledgertest.NewLedgerAtVersion(version, 1, false)
		l.TimeMs = 1000
		l.JoinSite("last")
		ledger.SetCoordinators(l, []protocol.Node{{Name: "added", Address: "added.invalid:1"}}, attribution)
		event := ledger.ListEvents(l, ledger.GetTrailHead(l).EventCount-1, 1)[0]
		return protocol.Attribution{Operator: event.Actor, TimeMs: event.TimeMs}
	}
	attribution := protocol.Attribution{Operator: "deputy", TimeMs: 9000}
	require.Equal(t, attribution, recordChange(protocol.ClusterVersion4, attribution))

	unattributed := recordChange(protocol.ClusterVersion3, protocol.Attribution{})
	require.GreaterOrEqual(t, unattributed.TimeMs, int64(1000))
	require.Equal(t, unattributed, recordChange(protocol.ClusterVersion3, attribution))
	require.Equal(t, unattributed, recordChange(protocol.ClusterVersion4, protocol.Attribution{}))
}
