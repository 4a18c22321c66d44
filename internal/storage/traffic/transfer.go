package traffic

import (
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/rpc"
)

// Socket is implemented by rpc.Socket.
type Socket interface{ GetState() rpc.SocketState }

// Transfer is one upload, download or assembly.
type Transfer struct {
	scheduler *Scheduler
	class     Class
	member    string
	weight    int
	started   chan struct{}

	// The scheduler's mutex guards the following. socket is nil unless a response may be undelivered.
	socket       Socket
	progressTime time.Time
	isSending    bool
	isFinished   bool
}

// Finish reports that the caller has passed all bytes to the kernel, or has failed.
func (t *Transfer) Finish() {
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.isFinished, t.progressTime = true, time.Now()
	if index := slices.Index(s.waiting, t); index >= 0 {
		s.waiting = slices.Delete(s.waiting, index, index+1)
	}
	s.updateTransfers()
}

func (t *Transfer) recordProgress() {
	t.scheduler.mutex.Lock()
	defer t.scheduler.mutex.Unlock()
	t.isSending, t.progressTime = true, time.Now()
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

func (t *Transfer) isComplete(now time.Time, isSaturated bool) bool {
	idleTime := now.Sub(t.progressTime)
	switch {
	case t.isSending && idleTime >= stallTimeout:
		return true
	case !t.isFinished, t.class == ClassReader && isSaturated && idleTime < saturatedHoldTime:
		return false
	}
	return t.socket == nil || !t.socket.GetState().HasUnacknowledgedBytes
}
