package transfer

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// creditWaitReport is how long the last upload to a node waited for its credits.
type creditWaitReport struct {
	wait time.Duration
	time time.Time
}

// estimateWait decays to zero within demotionPeriod, so that the node is tried again.
func (r creditWaitReport) estimateWait(now time.Time) time.Duration {
	return time.Duration(float64(r.wait) * max(0, 1-float64(now.Sub(r.time))/float64(demotionPeriod)))
}

// NodeLoad is what a node reports with an acknowledgement.
type NodeLoad struct {
	// CreditWait is zero below protocol.MinReportedCreditWait.
	CreditWait   time.Duration
	IsOverloaded bool
}

type loadObserverKey struct{}

// WithLoadObserver makes UploadBatch pass to observe, before it returns, the load of each node that acknowledges the
// upload. The calls may overlap.
func WithLoadObserver(ctx context.Context, observe func(NodeLoad)) context.Context {
	return context.WithValue(ctx, loadObserverKey{}, observe)
}

// ReportLoad calls the observer of ctx, if it has one.
func ReportLoad(ctx context.Context, load NodeLoad) {
	if observe, exists := ctx.Value(loadObserverKey{}).(func(NodeLoad)); exists {
		observe(load)
	}
}

func (n *Nodes) recordLoad(ctx context.Context, address string, header http.Header) {
	var wait time.Duration
	if milliseconds, err := strconv.ParseInt(header.Get(protocol.QueuedHeader), 10, 32); err == nil {
		// A node of 0.6.0 always reports 1.
		wait = max(time.Duration(milliseconds)*time.Millisecond, protocol.MinReportedCreditWait)
	}
	ReportLoad(ctx, NodeLoad{CreditWait: wait, IsOverloaded: header.Get(protocol.OverloadedHeader) != ""})
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.creditWaits[address] = creditWaitReport{wait, time.Now()}
}

// countUpload adds delta to the uploads in progress at address.
func (n *Nodes) countUpload(address string, delta int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.uploadCounts[address] += delta
}

// preferShorterWait swaps the first two of addresses if the second has the shorter queue. With a choice among all
// nodes, every site would send all its uploads to the same one. The caller holds the mutex.
func (n *Nodes) preferShorterWait(addresses []string, now time.Time) {
	if len(addresses) < 2 || now.Before(n.demotedUntil[addresses[1]]) {
		return
	}
	first, second := addresses[0], addresses[1]
	firstWait, secondWait := n.creditWaits[first].estimateWait(now), n.creditWaits[second].estimateWait(now)
	// A node that keeps uploads waiting serves this site's one at a time, in turn with the other sites'.
	excessCount := time.Duration(n.uploadCounts[first] - n.uploadCounts[second])
	if firstWait+secondWait > 0 && firstWait-secondWait+excessCount*protocol.MinReportedCreditWait > 0 {
		addresses[0], addresses[1] = second, first
	}
}
