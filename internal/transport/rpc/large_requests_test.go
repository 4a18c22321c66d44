package rpc

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/protocol"
)

func TestMemberHoldsFewLargeRequests(t *testing.T) {
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	readBody := func(ctx context.Context, name string, size int) (*meteredBody, error) {
		body := &meteredBody{
			ReadCloser: io.NopCloser(strings.NewReader(strings.Repeat("x", size))),
			ctx:        ctx, peer: protocol.Peer{Name: name, Role: protocol.RoleReader},
		}
		_, err := io.ReadAll(body)
		return body, err
	}
	for range maxLargeRequestCount {
		body, err := readBody(t.Context(), "greedy", MaxRequestSize)
		require.NoError(t, err)
		t.Cleanup(body.releaseSlot)
	}
	slots, _ := largeRequestSlots.Load("greedy")
	require.False(t, slots.(*semaphore.Weighted).TryAcquire(1))
	waiting, err := readBody(canceled, "greedy", MaxRequestSize)
	require.ErrorIs(t, err, context.Canceled)
	require.Less(t, waiting.readSize, 2*MaxUntrustedRequestSize)

	_, err = readBody(canceled, "greedy", MaxUntrustedRequestSize)
	require.NoError(t, err, "a small request needs no slot")
	other, err := readBody(t.Context(), "other", MaxRequestSize)
	require.NoError(t, err)
	other.releaseSlot()
}
