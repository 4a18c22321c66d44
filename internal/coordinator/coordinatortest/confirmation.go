package coordinatortest

import (
	"sync"

	"github.com/stretchr/testify/assert"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// ConfirmHistory polls as storage nodes with empty archives would. A test that runs no storage node
// needs it after it has restarted a majority of the coordinators.
func (c *Cluster) ConfirmHistory() {
	var polls sync.WaitGroup
	defer polls.Wait()
	for _, node := range c.StorageNodes {
		client := c.OpenClient(node.Name)
		polls.Go(func() {
			_, err := rpc.CallLeader(c.t.Context(), client, protocol.PollArchive, protocol.ArchiveRequest{})
			assert.NoError(c.t, err)
		})
	}
}
