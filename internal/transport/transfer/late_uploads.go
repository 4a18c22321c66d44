package transfer

import (
	"cmp"
	"context"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// LateUploadLimit bounds the late uploads of one site that no node has received. While the exchange is silent, that is one.
// Each prompt acknowledgement then allows one more, so the backlogs of many sites do not arrive at once. Its zero value is ready,
// and it is safe for concurrent use. See journal/late-uploads.md.
type LateUploadLimit struct {
	slotQueue
	// extraCount is the limit minus one.
	extraCount int
	// lastFailure explains the wait of the uploads that have made no attempt themselves.
	lastFailure error
}

const maxLateUploadCount = 8

func (l *LateUploadLimit) getLimit() int { return 1 + l.extraCount }

func (l *LateUploadLimit) acquireSlot(ctx context.Context) error {
	err := l.waitForSlot(ctx, l.getLimit)
	if err == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return protocol.NewError(protocol.CodeUnavailable,
		"the upload waited behind earlier ones of this site: %v", cmp.Or(l.lastFailure, err))
}

// recordAcknowledgement takes that of any upload. A queue at the node lowers the limit.
func (l *LateUploadLimit) recordAcknowledgement(wasQueued bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	step := 1
	if wasQueued {
		step = -1
	}
	l.extraCount, l.lastFailure = min(max(l.extraCount+step, 0), maxLateUploadCount-1), nil
	l.admitWaiters(l.getLimit())
}

func (l *LateUploadLimit) recordFailure(failure error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.extraCount, l.lastFailure = 0, failure
}

func (u *upload) isLate() bool {
	return u.flow.LateLimit != nil && time.Since(u.flow.RequestTime) >= protocol.LateUploadAge
}

// runWithinLateLimit is runRace. Once the upload is late, it needs a slot for each further round of attempts.
func (u *upload) runWithinLateLimit(
	ctx context.Context, r *race, send func(context.Context, *attempt) (protocol.Release, error),
) (protocol.Release, error) {
	limit := u.flow.LateLimit
	if limit == nil {
		return runRace(ctx, r, send)
	}
	stopRetries := func() { r.isCongested.Store(true) }
	lateTimer := time.AfterFunc(protocol.LateUploadAge-time.Since(u.flow.RequestTime), stopRetries)
	defer lateTimer.Stop()
	defer u.releaseLateSlot()
	return rpc.RetryTransient(ctx, func(ctx context.Context) (protocol.Release, error) {
		if u.isLate() && !u.hasLateSlot.Load() {
			u.flow.OnDeferral()
			if err := limit.acquireSlot(ctx); err != nil {
				return protocol.Release{}, err
			}
			u.hasLateSlot.Store(true)
			stopRetries()
		}
		release, err := runRace(ctx, r, send)
		if err == nil {
			limit.recordAcknowledgement(u.flow.IsQueued.Load())
		} else if protocol.IsTransient(err) && ctx.Err() == nil {
			limit.recordFailure(err)
		}
		// After a stall, only this upload has the longer timeouts that a slow node needs.
		if len(r.stallTimeouts) == 0 {
			u.releaseLateSlot()
		}
		return release, err
	})
}

func (u *upload) releaseLateSlot() {
	if u.hasLateSlot.Swap(false) {
		u.flow.LateLimit.returnSlot(u.flow.LateLimit.getLimit)
	}
}
