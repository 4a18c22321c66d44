package coordinator_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/data-directory-of-another-alliance.md.
func TestRestoreIgnoresTheArchiveOfAnotherAlliance(t *testing.T) {
	t.Parallel()
	trial, trialStopFunctions := startWithArchives(t, 1)
	for index := range 10 {
		trial.JoinMember(fmt.Sprintf("trial-%d", index), protocol.RoleReader)
	}
	trialStopFunctions[0]()
	trial.StopCoordinator(0)

	e, stopFunctions := startWithArchives(t, 3)
	e.JoinMember("member", protocol.RoleReader)
	stopFunctions[2]()
	dataDirectory := e.getDataDirectory(e.StorageNodes[2].Name)
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(trial.getDataDirectory(trial.StorageNodes[0].Name))))
	e.runStorageNodeAt(2)
	e.loseAndRestore(nil)
	coordinatortest.Call(t, e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{})

	memberNames := e.listMemberNames()
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, memberNames, "member") })
}
