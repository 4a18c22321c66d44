package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/health"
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
	require.NotContains(t, fmt.Sprint(report.CheckFunctions()), "alliance recall")
	require.ErrorContains(t, report.CheckFunctions(), added.Name+" cannot reach "+leaving.Name)

	directory, err := c.OperatorClient.GetDirectory(t.Context(), 0)
	require.NoError(t, err)
	problems := health.FindLostBatches(t.Context(), c.OperatorClient, directory, added.Node)
	require.Len(t, problems, 1)
	require.Contains(t, problems[0], added.Name+" cannot reach "+leaving.Name)

	leaving.stop()
	problems = health.FindLostBatches(t.Context(), c.OperatorClient, directory, added.Node)
	require.Contains(t, fmt.Sprint(problems), "alliance recall")
}
