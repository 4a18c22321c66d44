package panels_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/screening/stalled-panel-keeps-passing-scores.md.
func TestNodesThatReachAQuorumOnlyTogetherDecideAPanel(t *testing.T) {
	e := startPanelNodes(t, 1, 6)
	// Each node reaches four of the five validators.
	e.connectSites(e.Sites[:4], nil, e.nodes...)
	e.connectSites(e.Sites[4:5], nil, e.nodes[0])
	e.connectSites(e.Sites[5:], nil, e.nodes[1])
	e.registerRelease(0, "batch", nil)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout/2)
	defer cancel()
	release, err := e.Sites[0].WaitForVerdict(ctx, "batch")
	require.NoError(t, err)
	require.Equal(t, protocol.StateAccepted, release.State)
	e.requireVerdict("batch", protocol.StateAccepted)
}
