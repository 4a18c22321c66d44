package coordinator_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func (e *exchange) setSuspension(name string, isSuspended bool) {
	suspension := protocol.Suspension{Name: name, IsSuspended: isSuspended, Reason: "test"}
	coordinatortest.Call(e.t, e.OperatorClient, protocol.SetSuspension, suspension)
}

// copyToStorageNode runs the storage node until it has the current directory and the pool log through version.
func (e *exchange) copyToStorageNode(version int64) {
	stopStorageNode := e.runStorageNode()
	e.getStorageCheckpoint(version)
	stopStorageNode()
}

// restoreWithoutArchives returns the changes that the restore reports.
func (e *exchange) restoreWithoutArchives(backup io.Reader) string {
	e.deleteArchive()
	e.loseAndRestore(backup)
	e.runStorageNode()
	response := coordinatortest.Call(e.t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	return strings.Join(response.Changes, "\n")
}

func TestLostSuspensionDoesNotRejectAnAcceptedRelease(t *testing.T) {
	e := startExchange(t, 1, 7)
	site := e.sites[0]
	e.registerRelease(site, "slow")
	backup := e.downloadBackup()
	stopValidators := e.StartValidators(e.sites, nil)
	accepted := e.publishRelease(site, "slow")
	stopValidators()
	e.setSuspension(site.Name, true)
	e.copyToStorageNode(accepted.Version)

	changes := e.restoreWithoutArchives(backup)
	require.Contains(t, changes, "found no archive")
	require.Contains(t, changes, "suspended "+site.Name)
	_, releases := e.verifyTrail()
	require.Equal(t, protocol.StateAccepted, releases["slow"].Verdict.State)
}

func TestLostRevocationOutlastsALiftedSuspension(t *testing.T) {
	e := startExchange(t, 1, 7)
	stolen := e.JoinMember("reader", protocol.RoleReader)
	backup := e.downloadBackup()
	request := protocol.InviteRequest{Peer: stolen.Identity.Peer, TokenDigest: ledgertest.MakeDigest("new key")}
	coordinatortest.Call(t, e.OperatorClient, protocol.ReplaceKey, request)
	e.copyToStorageNode(0)

	require.Contains(t, e.restoreWithoutArchives(backup), "revoked the key of reader")
	e.setSuspension("reader", false)
	require.Equal(t, protocol.CodeForbidden, getRefusal(t, stolen, protocol.GetLatest, protocol.LatestRequest{}))
	e.verifyTrail()
}

func TestOutdatedStorageNodeDoesNotSuspendAReinstatedMember(t *testing.T) {
	e := startExchange(t, 1, 7)
	site := e.sites[0]
	e.setSuspension(site.Name, true)
	e.copyToStorageNode(0)
	e.setSuspension(site.Name, false)

	require.NotContains(t, e.restoreWithoutArchives(e.downloadBackup()), site.Name)
	e.confirmCharges(site)
}

func TestSilentStorageNodeHidesNoSuspensionAndIsTheOnlyOneNamed(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartWithoutStorage(t, 1, 2)
	e := &exchange{Cluster: cluster, t: t, auditor: cluster.JoinMember("auditor", protocol.RoleAuditor)}
	e.Storage[1].Stop()
	reader := e.JoinMember("reader", protocol.RoleReader)
	backup := e.downloadBackup()
	e.setSuspension("reader", true)
	e.copyToStorageNode(0)
	e.deleteArchive()
	e.loseAndRestore(backup)
	e.runStorageNode()

	require.Eventually(t, func() bool {
		_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
		require.ErrorContains(t, err, e.StorageNodes[1].Name)
		return !strings.Contains(err.Error(), e.StorageNodes[0].Name)
	}, time.Minute, 10*time.Millisecond)
	response := coordinatortest.Call(
		t,
		e.OperatorClient,
		protocol.Resume,
		protocol.ResumeRequest{AllowsNewPoolID: true},
	)
	require.Len(t, response.Problems, 1)
	require.Contains(t, response.Problems[0], e.StorageNodes[1].Name)
	require.Equal(t, protocol.CodeForbidden, getRefusal(t, reader, protocol.GetLatest, protocol.LatestRequest{}))
}
