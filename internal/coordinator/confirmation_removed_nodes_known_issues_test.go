package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/removed-nodes-confirm-old-disks.md.
func TestRemovedStorageNodesConfirmNoOldDisk(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 1)
	stopFunctions[0]()
	e.StopCoordinator(0)
	rollBack := e.saveDisk(e.Coordinators[0].Name)
	// This copy stands for a node that stays down until its removal. The restart needs its confirmation.
	rollBackStorageNode := e.saveDisk(e.StorageNodes[0].Name)
	e.RestartCoordinator(0)
	stopStorageNode := e.runStorageNodeAt(0)
	e.JoinMember("later", protocol.RoleReader)
	e.replaceSoleStorageNode()
	stopStorageNode()
	e.StopCoordinator(0)
	rollBack()
	rollBackStorageNode()
	e.RestartCoordinator(0)
	e.runStorageNodeAt(0)

	isServed := func() bool {
		_, err := rpc.Call(
			t.Context(),
			e.auditor,
			e.Coordinators[0].Address,
			protocol.GetLatest,
			protocol.LatestRequest{},
		)
		return err == nil
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Never(
			t,
			isServed,
			10*time.Second,
			10*time.Millisecond,
			"the leader serves a ledger older than its profile",
		)
	})
}
