package rpc

import (
	"context"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/protocol"
)

// maxLargeRequestCount bounds the control calls above MaxUntrustedRequestSize that one member has in
// memory at a time. Its further ones wait, unread.
const maxLargeRequestCount = 4

// largeRequestSlots maps the name of a member to its *semaphore.Weighted.
var largeRequestSlots sync.Map

// meteredBody takes one of the member's slots before it reads past MaxUntrustedRequestSize.
type meteredBody struct {
	io.ReadCloser
	ctx  context.Context
	peer protocol.Peer
	// declaredSize takes the slot before the first read, which lets the caller send more.
	declaredSize int64

	readSize int
	heldSlot *semaphore.Weighted
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	if max(b.declaredSize, int64(b.readSize)) > MaxUntrustedRequestSize && b.heldSlot == nil &&
		!slices.Contains(protocol.NodeRoles, b.peer.Role) {
		stored, _ := largeRequestSlots.LoadOrStore(b.peer.Name, semaphore.NewWeighted(maxLargeRequestCount))
		slots := stored.(*semaphore.Weighted)
		// net/http notices a closed connection only by reading it, so the context may never end.
		ctx, cancel := context.WithTimeout(b.ctx, transferTimeout)
		defer cancel()
		if err := slots.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		b.heldSlot = slots
	}
	size, err := b.ReadCloser.Read(buffer)
	b.readSize += size
	return size, err
}

// releaseSlot is called once the decoded message is no longer needed.
func (b *meteredBody) releaseSlot() {
	if b.heldSlot != nil {
		b.heldSlot.Release(1)
	}
}
