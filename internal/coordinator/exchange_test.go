package coordinator_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// exchange is a cluster with a calibrated table, whose validators are stopped.
type exchange struct {
	*coordinatortest.Exchange
	t *testing.T
}

func startExchange(t *testing.T, coordinatorCount, siteCount int) *exchange {
	t.Parallel()
	config := coordinatortest.Config{CoordinatorCount: coordinatorCount, StorageCount: 1}
	e := &exchange{coordinatortest.StartExchange(t, config, simulator.LabSchema(), siteCount), t}
	e.StopValidators()
	return e
}

func (e *exchange) registerRelease(site *coordinatortest.Site, releaseID string) protocol.Release {
	release, err := e.Registrar.RegisterRelease(e.t.Context(), ledgertest.NewManifest(site.Name, site.Table, releaseID))
	require.NoError(e.t, err)
	return release
}

// runStorageNode replaces the archive of the first storage node by the whole node.
func (e *exchange) runStorageNode() (stop func()) {
	e.Storage[0].Mode = coordinatortest.FullStorage
	e.Storage[0].Restart()
	return e.Storage[0].Stop
}

func (e *exchange) getLatestCheckpoint() string {
	return coordinatortest.Call(e.t, e.Auditor, protocol.GetLatest, protocol.LatestRequest{}).Note
}

func getRefusal[Request, Response any](
	t *testing.T,
	client *rpc.Client,
	endpoint protocol.Endpoint[Request, Response],
	request Request,
) protocol.Code {
	_, err := rpc.CallLeader(t.Context(), client, endpoint, request)
	return protocol.GetCode(err)
}

func TestCoordinatorChangesAreValidatedAndPublished(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 1, 1)
	operator := cluster.OperatorClient
	added := protocol.Node{Name: "added", Address: "added.invalid:1"}
	for node, expected := range map[protocol.Node]protocol.Code{
		{Name: "../added", Address: added.Address}:                   protocol.CodeInvalid,
		{Name: added.Name, Address: "no-port"}:                       protocol.CodeInvalid,
		{Name: cluster.Operator, Address: added.Address}:             protocol.CodeConflict,
		{Name: added.Name, Address: cluster.StorageNodes[0].Address}: protocol.CodeConflict,
		{Name: added.Name, Address: cluster.Coordinators[0].Address}: protocol.CodeConflict,
	} {
		require.Equal(t, expected, getRefusal(t, operator, protocol.AddCoordinator, node), "%v", node)
	}
	require.Equal(t, protocol.CodeNotFound, getRefusal(t, operator, protocol.RemoveCoordinator, added))

	// Nothing answers on this socket. A learner is outside the quorum, so the exchange goes on.
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, silent.Close()) }()
	added.Address = silent.Addr().String()
	coordinatortest.Call(t, operator, protocol.AddCoordinator, added)
	require.Contains(t, cluster.GetDirectory().Coordinators, added)
	require.Equal(
		t,
		[]string{added.Name},
		coordinatortest.Call(t, operator, protocol.GetCoordinators, protocol.Empty{}).Learners,
	)
	coordinatortest.Call(t, operator, protocol.RemoveCoordinator, added)
	require.Equal(t, cluster.Coordinators, cluster.GetDirectory().Coordinators)
}
