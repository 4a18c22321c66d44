package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/test/knownissue"
)

func TestNoRecallIsAdvisedWhileTheLeavingHolderAnswersTheOperator(t *testing.T) {
	c := startCluster(t, 1)
	leaving := c.nodes[0]
	c.publishBatches(leaving, 1)
	added := c.startBlockedNode(leaving)
	leaving.stop()
	c.blockConnections(leaving.Name, added)
	c.restartNode(leaving)
	c.startReplacement(leaving, added.Node)
	deadline := time.Now().Add(30 * time.Second)
	for len(c.getStatus(t, added).LostBatches) == 0 && time.Now().Before(deadline) {
		time.Sleep(waitInterval)
	}
	c.requireAllFiles(leaving)

	report, err := health.Probe(t.Context(), c.OperatorClient, 0)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.NotContains(t, fmt.Sprint(report.CheckFunctions()), "alliance recall")
	})
}
