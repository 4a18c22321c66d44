package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestOpenRevisionStaysOpenWhenASiteJoins(t *testing.T) {
	table := protocol.Table{LaterRevisions: make([]protocol.TableRevision, 1)}
	isOpenWith := func(firstSiteCount, colluderCount int, version protocol.ClusterVersion) bool {
		table.CalibrateRevisions(func(revision protocol.SchemaRevision) []protocol.Calibration {
			if revision == protocol.FirstRevision {
				return make([]protocol.Calibration, firstSiteCount)
			}
			return make([]protocol.Calibration, 6)
		}, colluderCount, version)
		return table.LaterRevisions[0].IsCalibrated
	}
	require.False(t, isOpenWith(9, 1, protocol.ClusterVersion6))
	require.True(t, isOpenWith(8, 1, protocol.ClusterVersion6))
	require.True(t, isOpenWith(9, 1, protocol.ClusterVersion6))
	require.True(t, isOpenWith(11, 2, protocol.ClusterVersion6))
	require.False(t, isOpenWith(21, 3, protocol.ClusterVersion6), "3 colluders of 6 sites would set the thresholds")
	require.True(t, isOpenWith(8, 1, protocol.ClusterVersion5))
	require.False(t, isOpenWith(9, 1, protocol.ClusterVersion5), "earlier logs must replay to the same state")
}
