package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/recovery/unidentified-data-stops-the-exchange.md.
func TestUnidentifiedForeignArchiveDoesNotStopTheExchange(t *testing.T) {
	t.Parallel()
	trial, e := startWithStoppedArchives(t, 20), startWithStoppedArchives(t, 0)
	e.copyUnidentifiedDataFrom(trial, "storage-3")
	for index := range e.StorageNodes {
		e.runStorageNodeAt(index)
		e.waitForArchiveAndCatalog(index)
	}
	// This repeats the node's own poll, so that the leader has seen one.
	request := protocol.ArchiveRequest{Archive: e.getArchiveEnd(2), IsImmediate: true}
	address := e.Coordinators[0].Address
	_, _ = rpc.Call(t.Context(), e.OpenClient("storage-3"), address, protocol.PollArchive, request)
	_, err := rpc.Call(t.Context(), e.OperatorClient, address, protocol.GetStatus, protocol.Empty{})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

// See journal/bugs/recovery/empty-catalog-copies-a-foreign-pool-log.md.
func TestEmptyCatalogDoesNotCopyAForeignPoolLog(t *testing.T) {
	t.Parallel()
	trial, e := startWithStoppedArchives(t, 0), &exchange{Cluster: coordinatortest.StartWithoutStorage(t, 1, 3), t: t}
	e.auditor = e.JoinMember("auditor", protocol.RoleAuditor)
	e.runStorageNodesUntilArchived()[2]()
	e.StopCoordinator(0)
	e.copyUnidentifiedDataFrom(trial, "storage-3")
	e.runStorageNodeAt(2)
	hasFirstEntry := func() bool {
		request := protocol.PageRequest{Version: 1}
		_, err := rpc.Call(t.Context(), e.auditor, e.StorageNodes[0].Address, protocol.GetPage, request)
		return err == nil
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Never(t, hasFirstEntry, time.Minute, 10*time.Millisecond)
	})
}
