package admission

import (
	"container/list"
	"context"
	"time"

	"cirrus.example/cirrus/internal/transport/link"
)

// Socket is implemented by link.Socket.
type Socket interface{ GetState() link.SocketState }

// Transfer is one upload, download or assembly.
type Transfer struct {
	controller *Controller
	class      Class
	member     string
	weight     int
	started    chan struct{}

	// The controller's mutex guards the following. socket is nil unless a response may be undelivered.
	socket       Socket
	progressTime time.Time
	isSending    bool
	isFinished   bool
	// element is set while the transfer is in a memberQueue.
	element      *list.Element
	arrivalIndex uint64
}

// Finish reports that the caller has passed all bytes to the kernel, or has failed.
func (t *Transfer) Finish() {
	c := t.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	t.isFinished = true
	t.progressTime = time.Now()
	if t.element != nil {
		c.removeWaiting(t)
		c.detachSocket(t)
	}
	c.updateTransfers()
}

func (t *Transfer) recordProgress() {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	t.isSending = true
	t.progressTime = time.Now()
}

func (t *Transfer) waitForStart(ctx context.Context, reportProgress func()) error {
	for {
		select {
		case <-t.started:
			return nil
		case <-ctx.Done():
			t.Finish()
			return ctx.Err()
		case <-time.After(progressInterval):
			reportProgress()
		}
	}
}

func (t *Transfer) isComplete(now time.Time) bool {
	idleTime := now.Sub(t.progressTime)
	switch {
	case t.isSending && idleTime >= stallTimeout:
		return true
	case !t.isFinished:
		return false
	}
	return t.socket == nil || !t.socket.GetState().HasUnacknowledgedBytes
}
