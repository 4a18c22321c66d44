package coordinator_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

func TestAcknowledgedCommandIsAlreadyArchived(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	e.waitForArchive()
	client := e.OpenClient(e.Coordinators[0].Name)
	var previous protocol.ArchivePosition
	for index := range 20 {
		e.registerRelease(e.sites[index%len(e.sites)], fmt.Sprint("release-", index))
		end, err := rpc.Call(
			t.Context(),
			client,
			e.StorageNodes[0].Address,
			protocol.GetArchivePosition,
			protocol.Empty{},
		)
		require.NoError(t, err)
		require.Greater(t, end.CommandIndex, previous.CommandIndex)
		previous = end
	}
}

func TestRestoreKeepsACommandThatNoStorageNodeSaw(t *testing.T) {
	e := startExchange(t, 1, 7)
	stopStorageNode := e.runStorageNode()
	backup := e.downloadBackup()
	e.waitForArchive()
	stopStorageNode()
	limits := protocol.Limits{Site: e.sites[0].Name, Cap: ledgertest.SiteCap.Add(ledgertest.SiteCap)}
	coordinatortest.Call(t, e.OperatorClient, protocol.SetLimits, limits)
	e.loseAndRestore(backup)
	e.runStorageNode()
	coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	account := e.listAccounts()[limits.Site]
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, limits.Cap, account.Cap) })
}

func TestRestoreKeepsAnUndecidedRelease(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	e.registerRelease(e.sites[0], "undecided")
	e.waitForArchive()
	e.loseAndRestore(nil)
	response := coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.Contains(t, fmt.Sprint(response.Changes), e.sites[0].Name+"/undecided")
	release := coordinatortest.Call(
		t,
		e.sites[0].Client,
		protocol.GetRelease,
		protocol.ReleaseRequest{ReleaseID: "undecided"},
	)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, protocol.StatePending, release.State) })
}
