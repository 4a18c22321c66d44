package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestVersionNeedsEveryCoordinatorAndEveryAnsweringStorageNode(t *testing.T) {
	type versions = []protocol.ClusterVersion
	for name, test := range map[string]struct {
		coordinators, storageNodes versions
		expected                   protocol.ClusterVersion
		isComplete                 bool
	}{
		"all upgraded":              {versions{2, 2, 2}, versions{2, 2, 2}, 2, true},
		"newer than the leader":     {versions{99}, versions{99}, protocol.LatestClusterVersion, true},
		"silent coordinator":        {versions{2, 0, 2}, versions{2, 2, 2}, 0, true},
		"old storage node":          {versions{2, 2, 2}, versions{2, 1, 2}, 1, true},
		"silent storage node":       {versions{2, 2, 2}, versions{2, 0, 2}, 2, false},
		"most storage nodes silent": {versions{2, 2, 2}, versions{2, 0, 0}, 0, false},
	} {
		survey := versionSurvey{
			coordinatorVersions: test.coordinators, storageVersions: test.storageNodes,
			storageNodes: make([]protocol.Node, len(test.storageNodes)),
		}
		version, isComplete := survey.findCommonVersion()
		require.Equal(t, test.expected, version, name)
		require.Equal(t, test.isComplete, isComplete, name)
	}
}
