package rpc

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

// slowBody fills each buffer at 10 kB/s, as the body of a chunked response does on such a link.
type slowBody struct{ ctx context.Context }

func (b slowBody) Read(buffer []byte) (int, error) {
	if err := Sleep(b.ctx, time.Duration(len(buffer))*time.Second/10_000); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

func TestSlowStreamDoesNotTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, err := io.ReadFull(
			streamReader{slowBody{ctx}, time.AfterFunc(streamReadTimeout, cancel)},
			make([]byte, 1<<20),
		)
		require.NoError(t, err)
	})
}
