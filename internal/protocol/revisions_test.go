package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

func TestOpenRevisionStaysOpenWhenASiteJoins(t *testing.T) {
	table := protocol.Table{LaterRevisions: make([]protocol.TableRevision, 1)}
	calibrateTable := func(firstSiteCount int) {
		table.CalibrateRevisions(func(revision protocol.SchemaRevision) []protocol.Calibration {
			if revision == protocol.FirstRevision {
				return make([]protocol.Calibration, firstSiteCount)
			}
			return make([]protocol.Calibration, 6)
		}, 1)
	}
	calibrateTable(8)
	require.True(t, table.LaterRevisions[0].IsCalibrated)
	calibrateTable(9)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, table.LaterRevisions[0].IsCalibrated) })
}
