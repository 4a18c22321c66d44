package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/recovery/remove-node-releases-the-only-archive.md.
func TestDeadStorageNodeIsRemovableWithoutARemainingMajority(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	stopFunctions[1]()
	stopFunctions[2]()
	removedName := e.StorageNodes[2].Name
	change := protocol.StorageChange{Remove: []string{removedName}}
	coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, change)
	require.Eventually(t, func() bool {
		return !e.GetDirectory().HasStorageNode(removedName)
	}, time.Minute, 10*time.Millisecond)
}
