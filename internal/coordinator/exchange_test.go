package coordinator_test

import (
	"testing"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"github.com/stretchr/testify/require"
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
