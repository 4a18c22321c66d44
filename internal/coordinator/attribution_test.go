package coordinator_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/protocol"
)

func TestDeclareLostIsAttributedAndReplayedFromTheArchive(t *testing.T) {
	e := startExchange(t, 3, 7)
	e.runStorageNode()
	deputy := e.JoinMember("deputy", protocol.RoleOperator)
	backup := e.downloadBackup()
	e.waitForArchive()
	for index := range e.Coordinators {
		e.StopCoordinator(index)
	}
	for index := range 2 {
		e.RestartCoordinator(index)
	}
	startTimeMs := time.Now().UnixMilli()
	require.NoError(t, coordinator.DeclareLost(t.Context(), deputy, []string{e.Coordinators[2].Name}))

	original, _ := e.verifyTrail()
	var actors []string
	for _, action := range original.Actions {
		if strings.HasPrefix(action.Description, "changed the coordinators") {
			actors = append(actors, action.Actor)
			require.GreaterOrEqual(t, action.TimeMs, startTimeMs)
		}
	}
	require.Equal(t, []string{"deputy"}, actors)

	changes := e.makeLaterChanges()
	e.loseAndRestore(backup)
	e.requireLaterChanges(changes)
	restored, _ := e.verifyTrail()
	require.Equal(t, original.Actions, restored.Actions[:len(original.Actions)])
}
