package coordinator_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
)

// See journal/bugs/storage/data-directory-of-another-alliance.md.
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
	_, err := storage.Open(e.GetProfileDirectory(e.StorageNodes[2].Name), storage.Options{})
	require.ErrorContains(t, err, "holds the data of another alliance")
	e.loseAndRestore(nil)
	coordinatortest.Call(t, e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{})

	require.Contains(t, e.listMemberNames(), "member")
}
