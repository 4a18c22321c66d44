package netfault

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/coalesce"
)

const (
	segmentSize = 32 << 10
	// windowSegmentCount limits the bytes in flight to 4 MiB, like a TCP window.
	windowSegmentCount = 128
	minSpliceSize      = 8 << 10
	spliceDuration     = 100 * time.Millisecond
	bytesPerMbit       = 1e6 / 8
)

// Link describes a host's connection to the network.
type Link struct {
	// MbitS caps each direction, over all connections together. Zero is unlimited.
	MbitS     float64
	RoundTrip time.Duration
	// CanFail must be set on a host that will be partitioned or slowed.
	CanFail bool
	Zone    string
	// ZoneRoundTrips is added to the connections with the hosts of each other zone.
	ZoneRoundTrips map[string]time.Duration
}

// IsShaped reports whether the link can affect any connection.
func (l Link) IsShaped() bool { return l.shapesEveryConnection() || len(l.ZoneRoundTrips) > 0 }

func (l Link) shapesEveryConnection() bool { return l.MbitS > 0 || l.RoundTrip > 0 || l.CanFail }

// Host is one process's attachment to the network. It is safe for concurrent use.
type Host struct {
	link              Link
	uplink, downlink  *rate.Limiter
	isPartitioned     atomic.Bool
	isZonePartitioned atomic.Bool
	routeChanged      coalesce.Signal
	sendDelay         atomic.Int64
}

// NewHost returns a host without faults.
func NewHost(link Link) *Host {
	limit := rate.Inf
	if link.MbitS > 0 {
		limit = rate.Limit(link.MbitS * bytesPerMbit)
	}
	// A burst of 5 ms absorbs timer inaccuracy.
	burst := max(segmentSize, int(link.MbitS*bytesPerMbit/200))
	return &Host{link: link, uplink: rate.NewLimiter(limit, burst), downlink: rate.NewLimiter(limit, burst)}
}

// SetPartitioned starts or ends a partition. As with dropped packets, peers get no error, and
// connections that outlast the partition resume without loss.
func (h *Host) SetPartitioned(isPartitioned bool) {
	h.isPartitioned.Store(isPartitioned)
	h.routeChanged.Broadcast()
}

// SetZonePartitioned is SetPartitioned, except that the hosts of one zone on which it is set reach each other.
func (h *Host) SetZonePartitioned(isPartitioned bool) {
	h.isZonePartitioned.Store(isPartitioned)
	h.routeChanged.Broadcast()
}

func (h *Host) canReach(receiver *Host) bool {
	isInside, isReceiverInside := h.isZonePartitioned.Load(), receiver.isZonePartitioned.Load()
	return !h.isPartitioned.Load() && !receiver.isPartitioned.Load() &&
		isInside == isReceiverInside && (!isInside || h.link.Zone == receiver.link.Zone)
}

// SetSendDelay delays everything that the host sends.
func (h *Host) SetSendDelay(delay time.Duration) { h.sendDelay.Store(int64(delay)) }

func (h *Host) getDelay(receiver *Host) time.Duration {
	roundTrip := h.link.RoundTrip + receiver.link.RoundTrip + h.link.ZoneRoundTrips[receiver.link.Zone]
	return time.Duration(h.sendDelay.Load()) + roundTrip/2
}

func waitForRoute(ctx context.Context, sender, receiver *Host) error {
	for sender != receiver && !sender.canReach(receiver) {
		senderChanged, receiverChanged := sender.routeChanged.Subscribe(), receiver.routeChanged.Subscribe()
		if sender.canReach(receiver) {
			break
		}
		select {
		case <-senderChanged:
		case <-receiverChanged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

type segment struct {
	data    []byte
	arrival time.Time
}

// forwardStream copies one direction of a connection until it ends.
func forwardStream(ctx context.Context, output, input net.Conn, sender, receiver *Host) {
	if !sender.link.shapesEveryConnection() && !receiver.link.shapesEveryConnection() &&
		sender.getDelay(receiver) == 0 {
		spliceStream(output, input)
		return
	}
	// Reading ahead of delivery makes a delay add latency without limiting throughput.
	segments := make(chan segment, windowSegmentCount)
	go readSegments(ctx, input, segments, sender, receiver)
	for next := range segments {
		time.Sleep(time.Until(next.arrival))
		if waitForRoute(ctx, sender, receiver) != nil {
			return
		}
		if _, err := output.Write(next.data); err != nil {
			return
		}
		bufferpool.Put(next.data)
	}
}

// spliceStream forwards a connection that no fault affects. On Linux, io.Copy moves data between
// sockets through a pipe in the kernel. An idle connection waits in Read instead, because a pipe
// for each of thousands would exhaust the file descriptors.
func spliceStream(output, input net.Conn) {
	buffer := make([]byte, minSpliceSize)
	for {
		size, err := input.Read(buffer)
		if err == nil {
			_, err = output.Write(buffer[:size])
		}
		if err == nil && size == len(buffer) && input.SetReadDeadline(time.Now().Add(spliceDuration)) == nil {
			if _, err = io.Copy(output, input); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
				err = input.SetReadDeadline(time.Time{})
			}
		}
		if err != nil {
			return
		}
	}
}

// readSegments ends with an empty segment, so that a close is delayed like data.
func readSegments(ctx context.Context, input io.Reader, segments chan<- segment, sender, receiver *Host) {
	defer close(segments)
	buffer := make([]byte, segmentSize)
	for {
		size, err := input.Read(buffer)
		if sender.uplink.WaitN(ctx, size) != nil || receiver.downlink.WaitN(ctx, size) != nil {
			return
		}
		data := bufferpool.Get(size)
		copy(data, buffer)
		select {
		case segments <- segment{data, time.Now().Add(sender.getDelay(receiver))}:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
	}
}
