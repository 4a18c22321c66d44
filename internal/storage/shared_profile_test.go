package storage_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/readers/shared-profile-blocks-pinned-reads.md.
func TestPinnedVersionNeedsNoNodeWithAnotherClientsVersion(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isStale atomic.Bool
	pool := c.openPoolThroughNode(func(path string, body []byte) []byte {
		var response protocol.CheckpointResponse
		if isStale.Load() && strings.Contains(path, "get-checkpoint") &&
			codec.Unmarshal(body, &response) == nil && len(response.Proof) > 0 {
			// A node with only version 1 cannot supply this proof. The cancellation replaces the client's timeout.
			cancel()
			return nil
		}
		return body
	})
	_, err := pool.OpenVersion(ctx, 1)
	require.NoError(t, err)
	c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[1]))
	isStale.Store(true)
	_, err = pool.OpenVersion(ctx, 1)
	require.NoError(t, err)

	latest, err := c.openPool().GetLatest(ctx)
	require.NoError(t, err)
	require.EqualValues(t, 2, latest.Number)

	_, err = pool.OpenVersion(ctx, 1)
	require.NoError(t, err)
}
